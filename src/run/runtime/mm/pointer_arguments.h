// A register beyond a call's arguments often still points into shared memory, such as at the
// semaphore that was last used, and so may a large number. Either would pin the process for
// nothing.
#pragma once

#include <cstddef>

namespace ahead::run {

// How many of the call's first arguments include all that may be pointers. It is 6 for a call that
// is not known.
size_t arguments_up_to_last_pointer(long number);

}  // namespace ahead::run

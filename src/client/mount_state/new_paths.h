#pragma once

#include "fs/mutation.h"
#include "wire/local/cache_view.h"

namespace ahead::client {

// Whether it is a link or a rename that may give the file a new path.
bool may_give_path(const Mutation& mutation, Ino file, const CacheView& cache);

}  // namespace ahead::client

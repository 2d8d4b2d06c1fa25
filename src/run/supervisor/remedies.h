// What `--explain` says of each wait: what it was for, and what the user can do about it. A wait
// that has no remedy says so. tests/system/jobs/test_remedies.py applies the options that it names.
#pragma once

#include <string>

namespace ahead::run {

// `reason` is as the runtime names it. The answer goes by the longest wait for it.
std::string remedy_for(std::string_view reason);

}  // namespace ahead::run

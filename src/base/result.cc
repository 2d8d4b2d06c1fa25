#include "base/result.h"

#include <cerrno>
#include <system_error>

namespace ahead::inline base {

Error system_error(std::string_view what) {
  return system_error(what, {errno, std::generic_category()});
}

Error system_error(std::string_view what, std::error_code why) {
  return {why.value(), std::string(what) + ": " + why.message()};
}

}  // namespace ahead::inline base

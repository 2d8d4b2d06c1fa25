#include "base/result.h"

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <system_error>

namespace ahead::inline base {

Error system_error(std::string_view what) {
  return system_error(what, {errno, std::generic_category()});
}

Error system_error(std::string_view what, std::error_code why) {
  return {why.value(), std::string(what) + ": " + why.message()};
}

void check_failed(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "ahead: internal error at %s:%d: %s\n", file, line, condition);
  std::abort();
}

}  // namespace ahead::inline base

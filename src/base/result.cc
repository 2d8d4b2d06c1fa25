#include "base/result.h"

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <system_error>

namespace ahead {

Error system_error(std::string_view what) {
  const int code = errno;
  return {code, std::string(what) + ": " + std::generic_category().message(code)};
}

void check_failed(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "ahead: internal error at %s:%d: %s\n", file, line, condition);
  std::abort();
}

}  // namespace ahead

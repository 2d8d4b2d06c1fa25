#include "base/check.h"

#include <cstdio>
#include <cstdlib>

namespace ahead::inline base {

void check_failed(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "ahead: internal error at %s:%d: %s\n", file, line, condition);
  std::abort();
}

}  // namespace ahead::inline base

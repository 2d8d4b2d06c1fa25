#include "base/program.h"

#include <unistd.h>

#include "base/limits.h"

namespace ahead {

std::string sibling_program(std::string_view name) {
  char self[kMaxPath] = {};
  const bool known = ::readlink("/proc/self/exe", self, sizeof self - 1) > 0;
  std::string path = known ? self : "/usr/bin/";
  return path.erase(path.rfind('/') + 1).append(name);
}

}  // namespace ahead

#include "base/program.h"

#include <sys/resource.h>
#include <unistd.h>

#include "base/limits.h"

namespace ahead {

std::string sibling_program(std::string_view name) {
  char self[kMaxPath] = {};
  const bool known = ::readlink("/proc/self/exe", self, sizeof self - 1) > 0;
  std::string path = known ? self : "/usr/bin/";
  return path.erase(path.rfind('/') + 1).append(name);
}

void allow_many_descriptors() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace ahead

// Process groups and sessions.
#pragma once

#include <sys/types.h>

namespace ahead::run {

long sys_setpgid(pid_t pid, pid_t group);
long sys_getpgid(pid_t pid);

// See Processes::groups.
pid_t real_group(pid_t group);
pid_t known_group(pid_t real);

}  // namespace ahead::run

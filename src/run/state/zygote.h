// A program that has not been loaded yet has no memory worth a clone. Its checkpoint is only the
// arguments of its execve, and a zygote: one parked clone that serves all the programs for which
// the kernel keeps the same descriptors, limits and so on. To go back, the zygote forks and the
// child calls execve again. A build's compilers share a few.
#pragma once

#include <sys/types.h>

#include "run/state/containers.h"

namespace ahead::run {

struct Zygote {
  Entry<Zygote> entry;  // by what the kernel keeps
  pid_t pid = 0;        // the kernel writes it
  uint32_t users = 0;
  uint64_t cost = 0;
  // What was sent to its group is meant for its users so far, so it then takes no new ones.
  std::atomic<bool> retired = false;

  // A futex. The supervisor sets it, and keeps the job's lock until the zygote has made a clone for
  // each checkpoint that is `wanted`, and each of those is ready.
  std::atomic<uint32_t> asked = 0;
};

}  // namespace ahead::run

// A fork costs much more than what sets one checkpoint apart from the next. So many checkpoints are
// only a record and a cradle: one parked clone that serves all those for which the kernel keeps the
// same descriptors, limits and so on. To go back, the cradle forks and its child follows the
// record. That is the arguments of execve for a program that has not been loaded yet
// (runtime/cradle/ restart.h), and otherwise the pages that have changed since the cradle was made
// (image.h).
#pragma once

#include <sys/types.h>

#include "job/containers.h"

namespace ahead {

struct Cradle {
  Entry<Cradle> entry;  // by what the kernel keeps
  pid_t pid = 0;        // the kernel writes it
  uint32_t users = 0;
  uint64_t cost = 0;
  // What was sent to its group is meant for its users so far, so it then takes no new ones.
  std::atomic<bool> retired = false;
  std::atomic<uint64_t> signals = 0;
  // A futex. The supervisor sets it, and keeps the job's lock until the cradle has made a clone for
  // each checkpoint that is `wanted`.
  std::atomic<uint32_t> asked = 0;
};

}  // namespace ahead

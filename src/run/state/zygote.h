// A program that has not been loaded yet has no memory worth a clone. Its checkpoint is only the
// arguments of its execve, and a zygote: one parked clone that serves all the programs for which
// the kernel keeps the same descriptors, limits and so on. To go back, the zygote forks and the
// child calls execve again. A build's compilers share a few.
#pragma once

#include <sys/types.h>

#include <string_view>

#include "run/state/containers.h"

namespace ahead::run {

struct Zygote {
  // What the kernel keeps for its users, as a KernelState gives it. The bytes follow this record.
  char* state_start() { return reinterpret_cast<char*>(this + 1); }
  std::string_view state() const { return {reinterpret_cast<const char*>(this + 1), state_bytes}; }
  bool serves(std::string_view wanted) const { return pid > 0 && !retired && state() == wanted; }

  Entry<Zygote> entry;  // by a hash of state()
  uint32_t state_bytes = 0;
  pid_t pid = 0;  // the kernel writes it
  uint32_t users = 0;
  uint64_t cost = 0;
  // What was sent to its group is meant for its users so far, so it then takes no new ones.
  std::atomic<uint64_t> signals_heard = 0;  // as its group was sent them
  std::atomic<bool> retired = false;

  // A futex. The supervisor sets it, and keeps the job's lock until the zygote has made a clone for
  // each checkpoint that is `wanted`, and each of those is ready.
  std::atomic<uint32_t> asked = 0;
};

}  // namespace ahead::run

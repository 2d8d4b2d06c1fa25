// A signal does not say whether it was for us alone or for our whole process group, in which case
// the command has a copy already. An idle process in that group can tell, by having one too.
#pragma once

#include <sys/signalfd.h>
#include <unistd.h>

#include <functional>
#include <map>

#include "base/fd.h"

namespace ahead::run {

class GroupWitness {
 public:
  // The signals must be blocked. If no process can be had, every one counts as ours alone.
  GroupWitness();

  // The group that has had it, or 0. To be asked once for every signal that we take.
  pid_t group_of(const signalfd_siginfo& info);

 private:
  Fd line_;  // it ends when this is closed
  // The senders of signals that are pending here, and whose copies may have merged with the last.
  std::map<uint32_t, uint32_t> merged_;
};

// So the command or the supervisor stays our only child. In a new pid namespace the command would
// adopt it, so there is none. `life` does not return.
void start_grandchild(const std::function<void()>& life);

inline bool is_member(pid_t process, pid_t group) {
  return process != 0 && group != 0 && ::getpgid(process) == group;
}

}  // namespace ahead::run

// A change that fails on the mount, at the daemon's end or in an outage, may have been saved all
// the same. This tells what became of it, where the file shows that: see
// run/state/unanswered_write.h.
#pragma once

#include <optional>

#include "run/runtime/kernel/waiting.h"
#include "run/state/unanswered_write.h"

namespace ahead::run {

class UnansweredChange {
 public:
  // Before the call is made.
  UnansweredChange(const SyscallArgs& call, Ino file);

  // After it has failed: waits for the daemon and the servers, and gives one of UnansweredWrite's
  // constants. The call must not start over, since it would forget this try.
  long find_outcome(const std::optional<UnansweredWrite>& write) const;

 private:
  long look(const std::optional<UnansweredWrite>& write) const;
  // 1 if the file is as the call would leave it, 0 if not, or a negative errno. Not for a write.
  long has_result(long file, uint64_t size) const;

  SyscallArgs call_;
  Ino file_;
  std::optional<Time> earlier_change_time_;
};

}  // namespace ahead::run

#pragma once

#include <vector>

#include "run/state/process.h"

namespace ahead::run {

// Kills a process that is to be rolled back, and keeps its signals from outside. They are read as
// its tracer once it has begun to exit, when no more can come.
class SignalHarvest {
 public:
  explicit SignalHarvest(Process& process);
  // Leaves them in Process::queued, and returns those to be sent plainly instead: SIGSTOP too if it
  // was stopped, since the reaper's news of that may be behind.
  uint64_t finish() REQUIRES_JOB_LOCK;

 private:
  void trace(pid_t tid) REQUIRES_JOB_LOCK;
  void keep(const siginfo_t& info) REQUIRES_JOB_LOCK;
  void keep_queue(pid_t tid, uint32_t which) REQUIRES_JOB_LOCK;
  void keep_in_hand(pid_t tid) REQUIRES_JOB_LOCK;

  Process& process_;
  std::vector<pid_t> traced_;  // none, where the system forbids it
  uint64_t plain_ = 0;
};

// Those that wait for a real process as a whole.
uint64_t pending_signals(pid_t pid);
// Sends what has long awaited redelivery, and processes are still not ready for. Needs the job's
// lock.
void send_overdue_signals(Time now) REQUIRES_JOB_LOCK;

}  // namespace ahead::run

#pragma once

#include <optional>
#include <vector>

#include "run/state/process.h"

namespace ahead::run {

// Takes the real process away from a process that is to be rolled back, and keeps its signals from
// outside, which only a tracer can see whole. A first real process is stopped and turned into a
// relay (state/relay.h), which hands over what is pending. Any other, or one that will not stop, is
// killed, and its signals are read once it has begun to exit, when no more can come.
//
// The three steps are separate so that all the processes of a rollback go through each together.
class SignalHarvest {
 public:
  // A thread that has taken a stop signal shows that only once it has stopped. So if the process
  // `may_be_stopping`, it is not killed before then.
  SignalHarvest(Process& process, bool may_be_stopping) REQUIRES_JOB_LOCK;
  void start_relay() REQUIRES_JOB_LOCK;
  // Sets Process::has_relay if it has become one; otherwise it is dying.
  // Leaves the signals in Process::queued, and returns those to be sent plainly instead: SIGSTOP
  // too if it was stopped, since the reaper's news of that may be behind.
  uint64_t finish() REQUIRES_JOB_LOCK;

 private:
  bool trace_new_threads() REQUIRES_JOB_LOCK;
  void kill_threads();
  std::optional<bool> await_stop(pid_t tid, Time start) REQUIRES_JOB_LOCK;
  bool await_handover() REQUIRES_JOB_LOCK;
  void trace(pid_t tid) REQUIRES_JOB_LOCK;
  void keep(const siginfo_t& info) REQUIRES_JOB_LOCK;
  void keep_queue(pid_t tid, uint32_t which) REQUIRES_JOB_LOCK;
  void keep_in_hand(pid_t tid) REQUIRES_JOB_LOCK;

  Process& process_;
  std::vector<pid_t> seen_;
  std::vector<pid_t> traced_;  // none, where the system forbids it
  bool is_killed_ = false;
  uint64_t plain_ = 0;
};

// A signal that the relay with this pid has got.
void pass_on_relayed(pid_t relay, siginfo_t info);
// Whether a parked clone has this signal pending, and from its terminal rather than from kill().
bool has_signal_from_key(pid_t clone, int signal) REQUIRES_JOB_LOCK;
// The set that has this label in /proc/PID/status.
uint64_t signals_of(pid_t pid, std::string_view label);
// Those that wait for a real process as a whole.
uint64_t pending_signals(pid_t pid);
// Sends what has long awaited redelivery, and processes are still not ready for. Needs the job's
// lock.
void send_overdue_signals(Time now) REQUIRES_JOB_LOCK;

}  // namespace ahead::run

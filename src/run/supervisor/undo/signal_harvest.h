#pragma once

#include <optional>
#include <vector>

#include "run/state/process.h"

namespace ahead::run {

inline constexpr uint64_t kSignalsThatMerge = (bit_of(kFirstRealTimeSignal) - 1) & ~bit_of(SIGSYS);

// Takes the real process away from a process that is to be rolled back, and keeps its signals from
// outside, which only a tracer can see whole. The real process is stopped and turned into a relay
// (state/relay.h), which hands over what is pending. One that is ending already, or that a debugger
// has, is killed, and its signals are read once it has begun to exit, when no more can come.
//
// The three steps are separate so that all the processes of a rollback go through each together.
class SignalHarvest {
 public:
  enum class Outcome { relay, stuck, dying };

  // `clone` is to take its place.
  SignalHarvest(Process& process, pid_t clone) REQUIRES_JOB_LOCK;
  void start_relay() REQUIRES_JOB_LOCK;
  // Leaves the signals in Process::queued, and returns those to be sent plainly instead.
  uint64_t finish() REQUIRES_JOB_LOCK;
  Outcome outcome() const { return outcome_; }
  pid_t pid() const { return pid_; }

  // The rest is for one that is stuck in a call, where only SIGKILL would reach it. It is still
  // traced, and stops before it would run any more of the wrong guess.
  uint64_t pending_when_stuck() const { return pending_when_stuck_; }
  // Makes it a relay and returns its signals, if it has stopped by now.
  std::optional<std::vector<siginfo_t>> finish_late();
  // It has been killed. False if a thread has yet to stop on its way out, and be let go.
  bool let_die();

 private:
  enum class Halt { stopped, ending, stuck };

  bool trace_new_threads() REQUIRES_JOB_LOCK;
  void kill_threads();
  Halt await_stop(pid_t tid, Time start) REQUIRES_JOB_LOCK;
  void stop_clone_likewise() REQUIRES_JOB_LOCK;
  void send_threads_away(const std::vector<pid_t>& stopped);
  bool await_handover();
  void read_signals_at_exit();
  void trace(pid_t tid);
  void keep(const siginfo_t& info);
  void keep_queue(pid_t tid, uint32_t which);
  void keep_in_hand(pid_t tid);

  Process* process_;  // until finish()
  pid_t pid_, clone_;
  std::vector<pid_t> seen_;
  std::vector<pid_t> traced_;
  std::vector<siginfo_t> kept_;
  Outcome outcome_ = Outcome::relay;
  bool has_stopped_clone_ = false;
  bool was_continued_ = false;  // since it was found stopped
  uint64_t plain_ = 0, stops_in_clone_ = 0, pending_when_stuck_ = 0;
};

// Ends a stop of a relay's. A SIGCONT for one thread cannot merge with an outsider's for the whole
// process, which the relay must still pass on.
inline void continue_quietly(pid_t pid, pid_t tid) { sys(SYS_tgkill, pid, tid, SIGCONT); }
// The SIGCONT that a stopped process needs will discard its stops, but only those in the kernel.
void drop_queued_stops(Process& process) REQUIRES_JOB_LOCK;

// Whether a parked clone has this signal pending, and from its terminal rather than from kill().
bool has_signal_from_key(pid_t clone, int signal) REQUIRES_JOB_LOCK;
// Those that wait for a real process as a whole.
uint64_t pending_signals(pid_t pid);
// Sends what has long awaited redelivery, and processes are still not ready for. Needs the job's
// lock.
void send_overdue_signals(Time now) REQUIRES_JOB_LOCK;

}  // namespace ahead::run

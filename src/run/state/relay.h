// Outsiders know a process by a pid that it has had: from a pid file, from `echo $!`, or from ps. A
// rollback puts a clone in its place, and only root could give the clone that pid. So a real
// process does not die when it is replaced. It drops its memory and descriptors and stays as a
// relay, which hands every signal to the supervisor to be passed on. The reaper passes on SIGKILL
// and SIGSTOP, which a relay cannot catch, and the supervisor what `renice`, `taskset` and
// `prlimit` have set: see supervisor/undo/outsiders_settings.h.
//
// A real process becomes a relay in two ways. The supervisor, as its tracer, sends it to
// `relay_entry` at a rollback (supervisor/undo/signal_harvest.h). Or it goes there itself when it
// exits under a guess, since a rollback may yet bring it back.
//
// Invariants:
// - While Process::has_relay, the real process whose pid is Process::pid is one of its relays.
// - A relay never touches the job's memory, and has left its process group if it can.
// - It is killed once its process can no longer come back, and before that is forgotten.
#pragma once

#include <csignal>

#include "run/state/containers.h"
#include "run/state/last_settings.h"

namespace ahead::run {

struct Process;

struct Relay {
  Link<Relay> link;  // among its process's
  Entry<Relay> entry;
  pid_t pid = 0;
  Process* process = nullptr;
  LastSettings settings;     // as they were last seen
  uint64_t owed_marker = 0;  // the last that it was sent, until that has come through
  // It is still in a system call that only SIGKILL would end, as on a mount that does not answer.
  bool is_stuck = false;
  bool is_of_plain_program = false;  // it sends signals straight on: see relay_signals()
};

class Relays {
 public:
  // `settings` are those that the real process has now.
  Relay& add(Process& process, pid_t pid, const LastSettings& settings) REQUIRES_JOB_LOCK;
  Relay* find(pid_t pid) const REQUIRES_JOB_LOCK { return by_pid_.find(pid); }
  // It has died, or the caller is about to kill it.
  void remove(Relay& relay) REQUIRES_JOB_LOCK;
  // Kills the relay that leads the process's session. False if it has none.
  bool end_session_keeper(Process& process) REQUIRES_JOB_LOCK;

  // Nothing tells that no outsider has seen a pid, so a process keeps a relay for each of its
  // rollbacks. Those after the first count against the job's cap on checkpoints.
  uint32_t later_count() const { return later_count_; }
  // False if the process must wait rather than risk another rollback. Needs no lock.
  bool has_room_for(const Process& process) const;

 private:
  Table<Relay> by_pid_;
  uint32_t later_count_;
};

// Whether any of its relays has yet to pass on a marker: see runtime/kernel/relay.h.
bool is_marker_owed(const Process& process) REQUIRES_JOB_LOCK;

// The first argument of relay_entry. The second is the supervisor's pid.
enum class RelayStart : int {
  end_thread = 0,  // for all threads but one
  rolled_back,     // stops at a breakpoint with its pending signals: (siginfo_t*, count)
  exited,
  exited_with_threads,
};

// At one breakpoint. If there are that many, another follows.
inline constexpr int kMostHandedOver = 64;

// One process cannot send another a signal that says SI_USER in a third's name. It sends this code,
// which the kernel no longer uses, and the runtime turns it back.
inline constexpr int kRelayedUserCode = SI_ASYNCNL;

}  // namespace ahead::run

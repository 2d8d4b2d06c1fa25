// A stall is a wait of the runtime's own making: for the server, for held output to leave, or for
// room. The program never asked to block there, and on a cut link it may last for minutes. So it
// must hold up neither the process's other threads nor a Ctrl-C.
//
// A stalled thread is in the middle of a call, and holds the Program's lock. It cannot simply let
// go, because the call has pointers into descriptors and listings that other threads may close. It
// yields instead: the wait returns kRestart, the call unwinds, and the thread finishes its wait at
// the top, with no lock and with the program's own signal mask. Then the call starts over. A thread
// yields only when another wants the lock or an interrupt has a handler, so most stalls cost
// nothing extra. Threads that miss the cache thus wait for their answers side by side.
//
// Invariants:
// - A call yields only while it has done nothing that starting over would do twice: it has made no
//   effect, has not been through wait_until_committed(), and is not in retry_on_restart().
// - A call that has only a Checkpoint::Form::call never yields. A rollback would take back what the
//   other threads had put in the journal, and not what they had in memory.
// - Every call ends. One that starts over may guess again and need the same wait again, so each
//   time that happens it holds out against the other threads for twice as long.
#pragma once

#include "run/runtime/kernel/upcalls.h"
#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// Sleeps until the ticket's event count changes, or for a while. 0, or kRestart if it has yielded.
long stall(EventCount::Ticket ticket, const char* reason, bool is_brief = false);

// Counts for `--explain` the time of calls that the mount answers, which asks the servers itself.
class TimeOnMount {
 public:
  explicit TimeOnMount(const char* reason) : reason_(reason) {}
  TimeOnMount(const TimeOnMount&) = delete;
  ~TimeOnMount();

 private:
  const char* const reason_;
  const Time start_ = read_clock();
};

// Frequent calls that copy to or from the program's memory, and start no process or program.
constexpr bool only_moves_bytes(long call) {
  return call == SYS_read || call == SYS_write || call == SYS_pread64 || call == SYS_pwrite64 ||
         call == SYS_writev || call == SYS_newfstatat || call == SYS_fstat || call == SYS_statx ||
         call == SYS_getdents64 || call == SYS_readlink || call == SYS_fcntl || call == SYS_openat;
}

// A call may yield from here until Stall::may_yield is cleared.
inline void begin_call(const SyscallArgs& call) {
  Stall& state = thread().stall;
  const long* a = call.arguments;
  state.subject = {.call = call.number, .arguments = {a[0], a[1], a[2], a[3], a[4]}};
  thread().may_catch_faults = only_moves_bytes(call.number);
  state.may_yield = true;
  state.effects_before = actor().effects;
}
long end_yielded_call(const SyscallArgs& call);
// Once the call has unwound. Returns what the program is to get.
inline long end_call(const SyscallArgs& call, long result) {
  Stall& state = thread().stall;
  state.since = 0;
  if (state.effects_before != actor().effects) estimate_next_checkpoint();
  if (std::exchange(state.has_yielded, false) && result == kRestart)
    result = end_yielded_call(call);
  if (result != kRestart) state.lost_waits = 0, thread().pauses = 0, thread().has_blocked = false;
  thread().restarted_call = thread().has_blocked ? std::optional(call.number) : std::nullopt;
  if (Thread& me = thread(); result != kRestart) {
    me.has_waited_to_look = me.has_awaited_tick = me.has_waited_for_times = false;
    me.outlasted_undated = me.outlasted_output = false;
  }
  return result;
}

// A handler is about to start. If the thread is between two tries of a call that had blocked, as
// when its pipe has turned real, then for the program the signal has come in the middle of the
// call.
void interrupt_restarted_call(Frame& frame, bool has_sa_restart);

// Another thread is in a call that the world can see, which bars a checkpoint. Most such calls end
// within microseconds, and only need the Program's lock for that. True if this call is to yield.
bool yield_to_outside_calls();

// In a process that has been rolled back for this signal, which is pending. It must act before the
// process guesses again: it ends or stops it here, or makes the call end as if it had yielded.
void act_on_interrupt(int signal);

// Takes the Program's lock from a thread that may be stalled with it.
void contend_for_program();

// A slow call that changes nothing that the runtime knows of, such as fsync of a local file. Other
// threads run meanwhile, so the caller must not rely on what it knew of any descriptor before.
long call_unlocked(const SyscallArgs& call);

}  // namespace ahead::run

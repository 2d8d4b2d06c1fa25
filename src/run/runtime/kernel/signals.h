// The program's handlers are wrapped. A signal that comes while we are inside is put back, the call
// ends as the kernel would end it, and the signal comes again in the program's own context.
#pragma once

#include <csignal>

#include "run/runtime/kernel/program.h"

namespace ahead::run {

inline constexpr uint64_t kAllSignals = ~uint64_t{0};

// The mask that a thread really has when the program asks for `wanted`.
constexpr uint64_t real_mask(uint64_t wanted) { return wanted & ~kReservedSignals; }
inline uint64_t& program_mask() { return block_signals(), thread().frame->mask; }
// The same as the program believes it to be: see mm/access.h and kernel/shared_signals.h.
inline uint64_t apparent_mask() {
  return program_mask() | thread().shared_signals.blocked | thread().hidden_faults;
}
// As sigprocmask, once the program is to go on.
void set_program_mask(uint64_t wanted);
inline void set_signal_mask(uint64_t mask) { sys(SYS_rt_sigprocmask, SIG_SETMASK, &mask, 0, 8); }

// At the start of the job, and of each program.
void begin_signals();
void take_over_signals();
void catch_reserved(int signal, void* handler);
// Of an action for SIGCHLD: whether children then leave no zombies.
bool reaps_children(const SignalAction& action);
// And whether their stops send nothing.
bool ignores_stops(const SignalAction& action);
// Tells the job's table, which neither a rollback nor execve has changed.
void publish_actions();
long set_action(int signal, const SignalAction* action, SignalAction* old);
// The kernel would forget an outsider's signal that a wrong guess ignores. So until the guess is
// confirmed such a signal is caught, logged and dropped, also after execve. If the guess has been
// confirmed, this leaves them to the kernel again, except those that are blocked, which it would
// discard.
void settle_ignored_signals();

// One thread must not end the process while another has the job's lock, so these are caught from
// the second thread on. So they are if robust mutexes need care: see syscalls/mutexes.h.
inline constexpr uint64_t kAllEndings =
    ~(kReservedSignals | bit_of(SIGKILL) | bit_of(SIGSTOP) | bit_of(SIGTSTP) | bit_of(SIGTTIN) |
      bit_of(SIGTTOU) | bit_of(SIGCONT) | bit_of(SIGCHLD) | bit_of(SIGURG) | bit_of(SIGWINCH));
void catch_endings();
// Those of them that the program has no handler for, if all that is left to do for them is
// end_by_signal(). That needs the Program's lock, and not the job's.
uint64_t endings_that_need_no_care();
[[noreturn]] void end_by_signal(int signal);

// Whether the signal, sent to the calling thread now, would end the process without a core file.
bool would_end_process(int signal);
// Whether such a signal has come during this call, and only the runtime's own mask holds it back.
// A stall lets it in, and so does the call's end.
bool is_being_ended();
// See kernel/job_control.h. They do not count among Program::caught, so no stall blocks them.
void catch_terminal_stops();

// A signal whose frame cannot be written or read back turns into SIGSEGV, as the kernel has it.
void fail_to_deliver(int signal);
// The deferred signal's handler runs as if under `mask`, and the program's own comes back after it.
void deliver_under_mask(uint64_t mask);
// The program learns of a signal, by a handler or by waiting for it. False if it has already.
bool receive_signal(int signal, siginfo_t& info);
// What a SIGCHLD would tell now. Its serial is 0 if that is nothing new, as when the exit that it
// was sent for has been undone.
ChildNews look_for_child_news();
// A pending SIGCHLD makes a signalfd readable. This takes it away if it has nothing to tell, and
// otherwise makes the process depend on what it tells. True if there was one to take away.
bool drop_empty_child_signal();
siginfo_t describe_child(pid_t pid, int status);

// If the thread is in sleep_in(), or on its way there, that looks round and then sleeps on.
void cut_sleep_short(Frame& frame);

// Every entry to the runtime is between these.
void enter_runtime(Frame& frame);
void leave_runtime();
// With signals blocked, as a call ends: has this thread look again if it may have a signal to take.
void remind_if_needed();
// The fast path leaves the rest to entry.S.
void enter_runtime_fast();
void lock_program();
void unlock_program();

}  // namespace ahead::run

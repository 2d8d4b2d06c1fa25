#include "run/runtime/kernel/signals.h"

#include <sys/wait.h>

#include "run/runtime/kernel/core_limit.h"
#include "run/runtime/kernel/handler_frame.h"
#include "run/runtime/kernel/job_control.h"
#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/relay.h"
#include "run/runtime/kernel/sent_signals.h"
#include "run/runtime/kernel/shared_signals.h"
#include "run/runtime/kernel/signal_log.h"
#include "run/runtime/kernel/stall.h"
#include "run/runtime/kernel/unlogged_stores.h"
#include "run/runtime/kernel/upcalls.h"
#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

extern "C" {
void trap_entry();
void signal_entry();
void wake_entry();
void freeze_entry();
void return_from_signal();
void put_back_signal(pid_t pid, pid_t tid, int signal, const siginfo_t* info);
extern const char signal_is_back[];
extern const char guarded_syscall_start[], guarded_syscall_instruction[], guarded_syscall_cancel[];
}

namespace {

constexpr unsigned long kHasRestorer = 0x04000000;

// A core file is output like any other, so these are caught even when the program leaves them be.
constexpr uint64_t kDumpCore =
    kFaults | bit_of(SIGABRT) | bit_of(SIGQUIT) | bit_of(SIGXCPU) | bit_of(SIGXFSZ);

// A real-time signal has a count and a queue for each thread, so to drop it is not to ignore it.
// Hardly any program ignores one, so that waits.
constexpr uint64_t kIgnoredOnlyForSure = ~(bit_of(kFirstRealTimeSignal) - 1);

// libc ignores its own signals, 32 and 33, in the child of every
// posix_spawn, which is never born if a guess is wrong.
uint64_t ignored_at_once() {
  return bit_of(SIGSYS) | (program().borrows_memory ? bit_of(32) | bit_of(33) : 0);
}

uint64_t caught_by_default() { return kDumpCore | kSharedSignals | program().endings_caught; }

bool is_default(const SignalAction& action) { return action.handler == nullptr; }
bool is_ignored(const SignalAction& action) { return action.handler == reinterpret_cast<void*>(1); }

bool is_fault(const siginfo_t& info) { return bit_of(info.si_signo) & kFaults && info.si_code > 0; }

bool is_default_stop(int signal) {
  return bit_of(signal) & kTerminalStops && is_default(program().actions[signal]);
}

LoggedSignal::Met how_met(int signal) {
  return is_default(program().actions[signal]) ? LoggedSignal::Met::by_default
                                               : LoggedSignal::Met::by_handler;
}

long install_action(int signal, const SignalAction* action, SignalAction* old = nullptr) {
  return sys(SYS_rt_sigaction, signal, action, old, 8);
}

SignalAction ours(void* handler, unsigned long flags) {
  return {handler, flags | SA_ONSTACK | SA_SIGINFO | kHasRestorer,
          reinterpret_cast<void*>(return_from_signal), kAllSignals};
}

SignalAction wrapped(int signal, const SignalAction& action) {
  void* entry = reinterpret_cast<void*>(signal_entry);
  if (is_ignored(action))
    return bit_of(signal) & program().ignored_on_a_guess ? ours(entry, SA_RESTART) : action;
  if (is_default(action) && program().stops_itself && bit_of(signal) & kTerminalStops)
    return ours(entry, SA_RESTART);
  if (is_default(action)) return bit_of(signal) & caught_by_default() ? ours(entry, 0) : action;
  return ours(entry, action.flags & ~SA_RESETHAND);
}

void raise_with_default_action(int signal) {
  release_all_robust_mutexes();
  const SignalAction none{};
  install_action(signal, &none);
  sys(SYS_tgkill, program().real_pid, thread().real_tid, signal);
}

// The signal comes again as we leave. The Program's lock is kept, so no other thread is inside
// then.
void die_of(int signal) {
  if (bit_of(signal) & kDumpCore) {
    retry_on_restart([] { return wait_until_committed("a crash"); });
    retry_on_restart([] { return enter_real_cwd(); });
    allow_core_file();
  }
  raise_with_default_action(signal);
}

// No handler runs after all, so a call that the signal has cut short goes on.
void take_back_interruption(Frame& frame) {
  if (const auto mask = std::exchange(thread().mask_after_handler, std::nullopt))
    frame.mask = *mask;
  const std::optional<long> call = frame.interrupted_call();
  if (!call || call == Frame::kHandled) return;
  frame[REG_RAX] = call == Frame::kUntrapped ? 0 : *call;  // a futex may wake early
  if (call == Frame::kUntrapped) return;
  frame[REG_RIP] -= 2;
  // The next signal may be pending already, and must still find the call blocked.
  thread().restarted_call = call;
  thread().has_blocked = true;
}

// As the kernel does for a signal that is being ignored.
void discard_pending(int signal) {
  const uint64_t set = bit_of(signal);
  const timespec at_once{};
  if (!merges_with_pending(signal)) return;
  const JobLock lock;
  for (siginfo_t info; sys(SYS_rt_sigtimedwait, &set, &info, &at_once, sizeof set) > 0;) {
    if (try_to_log_signal(info, LoggedSignal::Met::by_waiting)) {
      drop_logged_signal(info);
    } else if (process().checkpoint) {
      process().checkpoint->signals_due |= set;
    }
  }
}

// Meanwhile the calling thread leaves the signal in the kernel, which keeps it for a rollback.
void ignore_once_confirmed(int signal) {
  Program& mine = program();
  mine.caught |= bit_of(signal);
  retry_on_restart([] { return wait_until_committed("ignoring a signal"); });
  if (!(bit_of(signal) & kReservedSignals)) {
    install_action(signal, &mine.actions[signal]);
    mine.caught &= ~bit_of(signal);
  }
  mine.ignored_on_a_guess &= ~bit_of(signal);
}

// With no slot in the log, a rollback would lose it. So it goes back to the kernel until none can
// come. False if it has gone meanwhile. The thread has entered the runtime either way.
bool enter_with_unlogged_signal(siginfo_t& info, Frame& frame) {
  const uint64_t set = bit_of(info.si_signo);
  job().lock.acquire(program().real_pid);  // or a rollback could find it in both places
  queue_signal(info, true);
  thread().in_hand = nullptr;
  unlock_job();
  enter_runtime(frame);
  free_taken_slots();
  const timespec at_once{};
  if (sys(SYS_rt_sigtimedwait, &set, &info, &at_once, sizeof set) < 0) return false;
  if (is_runtime_signal(info)) return queue_signal(info, true), false;
  return true;
}

// The thread that gets such a signal may have to wait for the lock of one that is stalled, so it
// leaves word for that one.
void note_ending(int signal) {
  if (bit_of(signal) & endings_that_need_no_care()) program().ending_signal = signal;
}

}  // namespace

void set_program_mask(uint64_t wanted) {
  Thread& me = thread();
  // Or a fault would end the process before the runtime could allow its core file.
  const uint64_t needed = (process().limits.core.rlim_cur > 0 ? kFaults : 0) |
                          (program().shares_memory ? kMemoryFaults : 0);
  me.hidden_faults = wanted & needed;
  program_mask() = real_mask(wanted) & ~me.hidden_faults;
  note_signal_mask(me, program_mask());
  me.shared_signals.blocked = wanted & kSharedSignals;
  release_held_signals(~wanted);
}

void fail_to_deliver(int signal) {
  constexpr uint64_t kSegv = bit_of(SIGSEGV);
  if (signal == SIGSEGV || (apparent_mask() | program().ignored) & kSegv) {
    const SignalAction none{};
    set_action(SIGSEGV, &none, nullptr);
    set_program_mask(apparent_mask() & ~kSegv);
  }
  queue_signal({.si_signo = SIGSEGV, .si_code = SI_KERNEL}, true);
}

uint64_t endings_that_need_no_care() {
  const Program& mine = program();
  if (mine.may_hold_renamed_mutexes) return 0;
  uint64_t endings = 0;
  for (uint64_t left = mine.endings_caught & ~kDumpCore; left; left &= left - 1) {
    const int signal = __builtin_ctzl(left) + 1;
    endings |= is_default(mine.actions[signal]) ? bit_of(signal) : 0;
  }
  return endings;
}

bool would_end_process(int signal) {
  return signal == SIGKILL || (bit_of(signal) & kAllEndings & ~kDumpCore & ~program_mask() &&
                               is_default(program().actions[signal]));
}

bool is_being_ended() {
  if (!thread().masked) return false;
  uint64_t pending = 0;
  sys(SYS_rt_sigpending, &pending, sizeof pending);
  pending &= kAllEndings & ~kDumpCore & ~program().ignored;
  if (!pending) return false;
  return pending & ~program_mask() & (~program().caught | endings_that_need_no_care());
}

void end_by_signal(int signal) {
  raise_with_default_action(signal);
  set_signal_mask(~bit_of(signal));
  __builtin_trap();
}

extern "C" [[gnu::used]] void defer_signal(int signal, siginfo_t* info, Frame* frame) {
  Thread& me = thread();
  if (abandon_touch(signal, *info, *frame)) {
    me.in_hand = nullptr;
    return;
  }
  const UnloggedStores unlogged;
  // The program must not be able to tell, so whatever we were doing just goes on afterwards.
  if (is_default_stop(signal)) {
    stop_by_signal(signal);
    me.in_hand = nullptr;
    return;
  }
  const bool is_kept = try_to_log_signal(*info, how_met(signal));
  if (is_kept && bit_of(signal) & program().ignored_on_a_guess & ~kIgnoredOnlyForSure &&
      !is_fault(*info)) {
    drop_logged_signal(*info);
    return cut_sleep_short(*frame);
  }
  put_back_signal(me.program->real_pid, me.real_tid, signal, info);
  note_ending(signal);
  me.interrupted = me.may_have_deferred = true;
  me.got_control_c = signal == SIGINT && is_from_key(*info);
  me.restarts = me.program->actions[signal].flags & SA_RESTART;
  if (!std::exchange(me.masked, true)) me.fast_frame.mask = frame->mask;
  frame->mask = kAllSignals;
  me.catches_faults = false;
  const auto* at = reinterpret_cast<const char*>((*frame)[REG_RIP]);
  if (at >= guarded_syscall_start && at <= guarded_syscall_instruction) {
    (*frame)[REG_RIP] = reinterpret_cast<greg_t>(guarded_syscall_cancel);
  }
}

// The runtime's own signal has come inside the runtime, to say that the process's mappings or its
// SentSignals need seeing to. If the thread is on its way to sleep, or back to it, it looks first.
extern "C" [[gnu::used]] void end_sleep(Frame* frame) {
  Thread& me = thread();
  process().reminded = false;
  if (!me.masked) {
    // On the fast path it would not look before it left, so the signal comes again then.
    if (!process().needs_attention) return;
    me.masked = true;
    me.fast_frame.mask = std::exchange(frame->mask, kAllSignals);
    send_runtime_signal(program().real_pid, kFreezeSignal);
    return;
  }
  cut_sleep_short(*frame);
}

void cut_sleep_short(Frame& frame) {
  Thread& me = thread();
  if (!me.masked || frame.mask & bit_of(SIGSYS))
    return;  // it is waiting for a lock, or is in ppoll
  // The instruction leaves its successor's address in %rcx, and the kernel has stepped back to it.
  const bool has_slept = frame[REG_RCX] == as_word(guarded_syscall_instruction) + 2;
  me.summons = has_slept ? Thread::Summons::in_call : Thread::Summons::before_call;
  const auto* at = reinterpret_cast<const char*>(frame[REG_RIP]);
  if (at >= guarded_syscall_start && at <= guarded_syscall_instruction)
    frame[REG_RIP] = reinterpret_cast<greg_t>(guarded_syscall_cancel);
}

extern "C" [[gnu::used]] void handle_signal(int signal, siginfo_t* info, Frame* frame) {
  Thread& me = thread();
  if (is_default_stop(signal)) {
    stop_by_signal(signal);
    me.in_hand = nullptr;
    return;
  }
  const bool is_kept = try_to_log_signal(*info, how_met(signal));
  // A fast call that let faults in is about to restore the program's mask, which has no SIGSYS.
  if (frame->mask & bit_of(SIGSYS)) {
    frame->mask = kAllSignals;
    return put_back_signal(me.program->real_pid, me.real_tid, signal, info);
  }
  note_ending(signal);
  if (is_kept) {
    me.shared_signals.entering = info;
    enter_runtime(*frame);
    me.shared_signals.entering = nullptr;
  } else if (!enter_with_unlogged_signal(*info, *frame)) {
    take_back_interruption(*frame);
    return leave_runtime();
  }
  if (handle_memory_fault(signal, *info)) return leave_runtime();
  // A call such as sigsuspend has put a mask of its own in the place of the program's.
  const uint64_t hidden_now = me.mask_after_handler ? 0 : me.hidden_faults;
  if (hidden_now & bit_of(signal)) {
    // The program has blocked it, so a fault is fatal, and a signal must wait.
    me.hidden_faults &= ~bit_of(signal);
    if (signal == SIGSEGV) open_shared_memory();
    note_signal_mask(me, frame->mask | bit_of(signal));
    if (is_fault(*info)) return die_of(signal);
    take_back_interruption(*frame);
    frame->mask |= bit_of(signal);
    queue_signal(*info, info->si_code == SI_TKILL);
    return leave_runtime();
  }
  if (hold_if_blocked(*info, *frame)) {
    take_back_interruption(*frame);
    return leave_runtime();
  }
  const SignalAction action = program().actions[signal];
  if (is_default(action) && bit_of(signal) & caught_by_default()) return die_of(signal);
  // A fault cannot be ignored, though Perl asks that for SIGFPE as it starts.
  if (is_ignored(action) && is_fault(*info)) return die_of(signal);
  if (is_default(action)) {  // another thread has just changed it
    sys(SYS_rt_tgsigqueueinfo, program().real_pid, me.real_tid, signal, info);
    return leave_runtime();
  }
  if (!receive_signal(signal, *info) || is_ignored(action)) {
    take_back_interruption(*frame);
    return leave_runtime();
  }
  interrupt_restarted_call(*frame, action.flags & SA_RESTART);
  if (frame->interrupted_call()) (*frame)[REG_R11] = Frame::kHandled;
  me.in_use.call = -1;  // after a handler, a call that starts over goes by its descriptor's number
  follow_writes();
  if (action.flags & SA_RESETHAND) {
    SignalAction reset = action;
    reset.handler = nullptr;
    set_action(signal, &reset, nullptr);
  }
  const uint64_t shared_now =
      me.mask_after_handler ? me.shared_signals.blocked_in_sleep : me.shared_signals.blocked;
  const uint64_t handler_mask = frame->mask | hidden_now | shared_now | action.mask |
                                (action.flags & SA_NODEFER ? 0 : bit_of(signal));
  frame->mask = std::exchange(me.mask_after_handler, std::nullopt).value_or(frame->mask);
  settle_shared_memory();
  if (!start_handler(action, *info, handler_mask, apparent_mask())) fail_to_deliver(signal);
  leave_runtime();
}

siginfo_t describe_child(pid_t pid, int status) {
  siginfo_t info{.si_signo = SIGCHLD};
  info.si_pid = pid;
  info.si_uid = static_cast<uid_t>(sys(SYS_getuid));
  if (status == kSentByProgram) {
    info.si_code = SI_USER;
  } else if (WIFCONTINUED(status)) {
    info.si_code = CLD_CONTINUED;
    info.si_status = SIGCONT;
  } else if (WIFSIGNALED(status)) {
    info.si_code = WCOREDUMP(status) ? CLD_DUMPED : CLD_KILLED;
    info.si_status = WTERMSIG(status);
  } else {
    info.si_code = WIFSTOPPED(status) ? CLD_STOPPED : CLD_EXITED;
    info.si_status = WEXITSTATUS(status);
  }
  return info;
}

ChildNews look_for_child_news() {
  ChildNews news;
  retry_on_restart([&] {
    return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
      Process& me = process();
      news = me.last_exit.serial > me.last_other_news.serial ? me.last_exit : me.last_other_news;
      if (news.serial <= program().child_news_taken) return news = {}, 0;
      // The stamp also remembers exits that have been undone, whose output must hold nobody up.
      const Streamed streamed = actor().antecedents.streamed;
      if (!me.child_exits.observe(actor())) return need_checkpoint();
      actor().antecedents.streamed = streamed;
      if (const Process* child = job().processes.find(news.child)) child->life.inform(actor());
      return 0;
    });
  });
  return news;
}

bool drop_empty_child_signal() {
  constexpr uint64_t kChildSignal = bit_of(SIGCHLD);
  if (!merges_with_pending(SIGCHLD) || look_for_child_news().serial) return false;
  const timespec at_once{};
  siginfo_t info;
  if (sys(SYS_rt_sigtimedwait, &kChildSignal, &info, &at_once, sizeof kChildSignal) < 0)
    return true;
  // News may have come since the first look, and its signal have merged with this one.
  if (info.si_code == kChildNewsCode && !look_for_child_news().serial) return true;
  queue_signal(info, false);
  return false;
}

bool receive_signal(int signal, siginfo_t& info) {
  if (signal == SIGCHLD) {
    const ChildNews news = look_for_child_news();
    if (info.si_code != kChildNewsCode) {  // a program has sent it
      if (info.si_code == kRelayedUserCode) info.si_code = SI_USER;
      if (news.status == kSentByProgram) program().child_news_taken = news.serial;
      return true;
    }
    process().owed_child_signal = false;
    if (news.serial == 0) return false;
    program().child_news_taken = news.serial;
    info = describe_child(news.child, news.status);
  } else if (from_outside(info, program().real_pid)) {
    if (!take_logged_signal(info)) return false;
    const JobLock lock;
    if (info.si_code == kRelayedUserCode) info.si_code = SI_USER;
    if (names_sender(info)) info.si_pid = job().processes.known_pid(info.si_pid);
  } else if (names_sender(info)) {
    name_true_sender(info);
  }
  return true;
}

void catch_reserved(int signal, void* handler) {
  const SignalAction action = ours(handler, SA_RESTART);
  install_action(signal, &action);
}

void begin_signals() {
  job().signal_entries = {reinterpret_cast<uintptr_t>(signal_entry),
                          reinterpret_cast<uintptr_t>(wake_entry),
                          reinterpret_cast<uintptr_t>(freeze_entry)};
  job().signal_is_back = as_word(signal_is_back);
  job().relay_entry = as_word(relay_entry);
  for (int signal = 1; signal <= 64; signal++) {
    SignalAction action{};
    install_action(signal, nullptr, &action);
    if (is_ignored(action)) program().ignored |= bit_of(signal);
  }
}

void take_over_signals() {
  Program& mine = program();
  catch_reserved(SIGSYS, reinterpret_cast<void*>(trap_entry));
  catch_reserved(kWakeSignal, reinterpret_cast<void*>(wake_entry));
  catch_freezes();
  const SignalAction catcher = wrapped(SIGABRT, {});
  mine.caught = kDumpCore & ~mine.ignored;
  for (uint64_t left = mine.caught | mine.ignored; left; left &= left - 1) {
    const int signal = __builtin_ctzl(left) + 1;
    if (mine.ignored & bit_of(signal)) {
      mine.actions[signal].handler = reinterpret_cast<void*>(SIG_IGN);
      const SignalAction real = wrapped(signal, mine.actions[signal]);
      if (mine.ignored_on_a_guess & bit_of(signal)) install_action(signal, &real);
    } else {
      install_action(signal, &catcher);
    }
  }
  if (mine.stops_itself) catch_terminal_stops();
  publish_actions();
}

bool ignores_stops(const SignalAction& action) {
  return is_ignored(action) || action.flags & SA_NOCLDSTOP;
}

void publish_actions() {
  const Program& mine = program();
  uint64_t handled = 0;
  for (int signal = 1; signal <= 64; signal++)
    handled |= is_default(mine.actions[signal]) ? 0 : bit_of(signal);
  process().dispositions = {mine.ignored, handled & ~mine.ignored};
  process().ignores_stops = ignores_stops(mine.actions[SIGCHLD]);
}

bool reaps_children(const SignalAction& action) {
  return is_ignored(action) || action.flags & SA_NOCLDWAIT;
}

long set_action(int signal, const SignalAction* action, SignalAction* old) {
  if (signal < 1 || signal > 64 || (action && (signal == SIGKILL || signal == SIGSTOP)))
    return -EINVAL;
  Program& mine = program();
  const uint64_t bit = bit_of(signal);
  const SignalAction before = mine.actions[signal];
  if (action) {
    if (signal == SIGSEGV && is_ignored(*action)) open_shared_memory();
    const bool is_guess = is_ignored(*action) && !(bit & ignored_at_once()) &&
                          actor().speculative() &&
                          (!is_ignored(before) || mine.ignored_on_a_guess & bit);
    mine.ignored_on_a_guess =
        is_guess ? mine.ignored_on_a_guess | bit : mine.ignored_on_a_guess & ~bit;
    if (is_guess) mine.ignored_after = actor().horizon, discard_pending(signal);
    while (is_ignored(*action) && take_held_signal(bit)) continue;
    if (is_ignored(*action)) discard_logged_signals(signal);
    // posix_spawn sets every signal to its default, which most have.
    if (!(bit & kReservedSignals) && !(is_default(before) && is_default(*action))) {
      const SignalAction real = wrapped(signal, *action);
      AHEAD_PASS(install_action(signal, &real));
      const bool is_caught = !is_default(real) && !is_ignored(*action) &&
                             !(is_default(*action) && bit & kTerminalStops);
      mine.caught = is_caught ? mine.caught | bit : mine.caught & ~bit;
    }
    mine.ignored = is_ignored(*action) ? mine.ignored | bit : mine.ignored & ~bit;
    mine.actions[signal] = *action;
    if (signal == SIGCHLD) mine.process->reaps_automatically = reaps_children(*action);
    publish_actions();
    if (is_guess && bit & kIgnoredOnlyForSure) ignore_once_confirmed(signal);
  }
  if (old) *old = before;
  if (action) hasten_redelivery();
  return 0;
}

void settle_ignored_signals() {
  Program& mine = program();
  if (!mine.ignored_on_a_guess || mine.ignored_after > job().journal.confirmed) return;
  const uint64_t unblocked = mine.ignored_on_a_guess & ~program_mask();
  for (uint64_t left = unblocked; left; left &= left - 1) {
    const int signal = __builtin_ctzl(left) + 1;
    install_action(signal, &mine.actions[signal]);
  }
  mine.ignored_on_a_guess &= ~unblocked;
}

void catch_terminal_stops() {
  for (const int signal : {SIGTSTP, SIGTTIN, SIGTTOU}) {
    const SignalAction real = wrapped(signal, program().actions[signal]);
    install_action(signal, &real);
  }
}

void catch_endings() {
  Program& mine = program();
  const uint64_t endings = kAllEndings & ~mine.endings_caught;
  mine.endings_caught |= endings;
  for (uint64_t left = endings & ~mine.ignored; left; left &= left - 1) {
    const int signal = __builtin_ctzl(left) + 1;
    const SignalAction real = wrapped(signal, mine.actions[signal]);
    install_action(signal, &real);
    mine.caught |= bit_of(signal);
  }
}

void deliver_under_mask(uint64_t mask) {
  thread().mask_after_handler = std::exchange(thread().frame->mask, mask);
}

void lock_program() {
  if (program().lock.spin_to_acquire(1)) return;
  // The holder may be waiting for us to freeze.
  block_signals();
  set_signal_mask(~bit_of(kFreezeSignal));
  contend_for_program();
  set_signal_mask(kAllSignals);
  queue_put_off_signals();
}

void unlock_program() {
  Program& mine = program();
  if (mine.forbids_lock_free_stats) mine.forbids_lock_free_stats = false;
  mine.lock.release();
}

static void enter(Frame& frame) {
  Thread& me = thread();
  me.interrupted = me.cautious = me.catches_faults = me.may_catch_faults = false;
  me.frame = &frame;
  lock_program();
}

void enter_runtime(Frame& frame) {
  thread().inside = thread().masked = true;
  enter(frame);
}

void enter_runtime_fast() { enter(thread().fast_frame); }

void remind_if_needed() {
  if (!process().needs_attention || program().borrows_memory) return;
  // To this very thread, or it could go on with the program while an idle one takes the signal.
  const siginfo_t info{.si_signo = kFreezeSignal, .si_code = kRuntimeCode};
  if (!program().is_threaded() ||
      sys(SYS_rt_tgsigqueueinfo, program().real_pid, thread().real_tid, kFreezeSignal, &info) < 0)
    send_runtime_signal(program().real_pid, kFreezeSignal);
}

void leave_runtime() {
  // The program must not go on with an answer that may be wrong and cannot be taken back.
  AHEAD_CHECK(!thread().waits_at_end);
  // The signal for this may have come while the thread was waiting for a lock.
  remind_if_needed();
  unlock_program();
  thread().inside = thread().masked = false;
}

}  // namespace ahead::run

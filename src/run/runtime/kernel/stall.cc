#include "run/runtime/kernel/stall.h"

#include <linux/futex.h>
#include "run/runtime/kernel/pointers.h"

#include <sys/stat.h>
#include <climits>

#include "run/runtime/kernel/job_control.h"
#include "run/runtime/kernel/signals.h"
#include "run/runtime/kernel/upcalls.h"
#include "run/runtime/kernel/wait_subject.h"

namespace ahead::run {

extern "C" long guarded_syscall(const SyscallArgs* call);

namespace {

// Handlers wait for this long, so that on a working link no call is started over on their account.
constexpr Time kPatienceWithSignals = 150 * kMillisecond;
// After one lost wait. It covers a round trip on all but the worst links.
constexpr Time kFirstPatienceWithThreads = 250 * kMillisecond;
constexpr uint8_t kMostLostWaits = 8;
// For a Need that `is_brief`, whose end nobody announces.
constexpr timespec kBriefWait = to_span(4 * kMillisecond);

void count_wait(Waits::Reason& reason, Time start) {
  const Time waited = read_clock() - start;
  reason.total += waited;
  if (waited > reason.longest) note_longest_wait(reason, waited);
}

// Shows the wait in `ahead status` and counts it for `--explain`.
class AccountedWait {
 public:
  explicit AccountedWait(const char* reason) : account_(job().statistics.waits[reason]) {
    process().waiting_for = &account_;
  }
  AccountedWait(const AccountedWait&) = delete;
  ~AccountedWait() {
    process().waiting_for = nullptr;
    count_wait(account_, start_);
  }

 private:
  Waits::Reason& account_;
  const Time start_ = read_clock();
};

bool may_yield() {
  const Thread& me = thread();
  return me.stall.may_yield && !me.waits_at_end && me.stall.effects_before == actor().effects;
}

Time patience_with_threads() {
  const uint8_t lost = thread().stall.lost_waits;
  return lost == 0 ? 0 : kFirstPatienceWithThreads << (lost - 1);
}

// Sleeps with `wanted` unblocked as far as the program allows, besides the signals that it does not
// catch. True if one of them came; it has been put back, and comes again as we leave the runtime.
bool sleep_until(EventCount::Ticket ticket, Time longest, uint64_t wanted) {
  Thread& me = thread();
  const timespec timeout = to_span(longest);
  const SyscallArgs sleep =
      syscall_args(SYS_futex, ticket.word, FUTEX_WAIT, ticket.value, &timeout);
  // A vfork parent cannot stop until its child has called execve, so its shell would wait for ever
  // if Ctrl-Z stopped the child here. For the job's command, the supervisor reports the child's
  // stop.
  const bool holds_parent = program().borrows_memory && process().lender != job().first_process;
  const uint64_t mask = program_mask() | (program().caught & ~wanted) | kReservedSignals |
                        (holds_parent ? kTerminalStops : 0);
  const bool earlier = std::exchange(me.interrupted, false);
  set_signal_mask(mask);
  guarded_syscall(&sleep);
  set_signal_mask(kAllSignals);
  const bool came = me.interrupted;
  me.interrupted |= earlier;
  return came;
}

bool is_stream(int fd) {
  if (own_pipe(fd)) return true;
  if (is_file(fd) || descriptor(fd).kind == Descriptor::Kind::harmless) return false;
  // The kernel's own figure will do, and asking the mount for a fresh one would wait for the link.
  struct statx status {};
  sys(SYS_statx, fd, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE, &status);
  return !S_ISREG(status.stx_mode) && !S_ISBLK(status.stx_mode);
}

// Whether Linux itself could have blocked in this call, so that the program expects EINTR.
bool is_slow(const SyscallArgs& call) {
  constexpr long kOnStreams[] = {SYS_read, SYS_readv, SYS_write, SYS_writev};
  constexpr long kOthers[] = {SYS_wait4,   SYS_waitid,   SYS_accept,  SYS_accept4, SYS_connect,
                              SYS_sendmsg, SYS_recvfrom, SYS_recvmsg, SYS_sendto,  SYS_recvmmsg};
  if (std::ranges::count(kOnStreams, call.number) > 0)
    return is_stream(static_cast<int>(call.arguments[0]));
  return std::ranges::count(kOthers, call.number) > 0;
}

// SA_RESTART does not apply to these.
bool is_never_restarted(const SyscallArgs& call) {
  constexpr long kPolls[] = {SYS_poll,       SYS_ppoll,       SYS_select,      SYS_pselect6,
                             SYS_epoll_wait, SYS_epoll_pwait, SYS_epoll_pwait2};
  constexpr long kSleeps[] = {SYS_pause,  SYS_nanosleep, SYS_clock_nanosleep, SYS_rt_sigtimedwait,
                              SYS_msgrcv, SYS_semop,     SYS_semtimedop};
  return std::ranges::count(kPolls, call.number) + std::ranges::count(kSleeps, call.number) > 0;
}

// A call on a file just starts over after a handler, as it does on local disk. But the handlers of
// Python and bash only set a flag, so Ctrl-C would do nothing until the link came back. It fails
// the call with EINTR, as on an NFS mount with `intr`.
long result_for_signal(const SyscallArgs& call) {
  const Thread& me = thread();
  if (is_never_restarted(call)) return -EINTR;
  const bool cannot_fail =
      call.number == SYS_getppid || call.number == SYS_getpriority || call.number == SYS_ioprio_get;
  return !me.restarts && !cannot_fail && (me.got_control_c || is_slow(call)) ? -EINTR : kRestart;
}

// What the call was waiting for when it yielded. Returns false, and a ticket, if it is still to
// come.
bool is_met(const Need& need, EventCount::Ticket& ticket) {
  const JobLock lock;
  if (need.kind == Need::Kind::cache) {
    ticket = process().answers.arrived.prepare_wait();
    return process().answers.has_come(thread().number);
  }
  if (need.until == 0) {
    ticket = need.ticket;
    return *static_cast<const uint32_t*>(ticket.word) != ticket.value;
  }
  ticket = job().journal.progress.prepare_wait();
  return job().journal.released >= need.until;
}

void finish_wait(const Need need) {
  const AccountedWait accounted(need.reason);
  const Position released = job().journal.released;
  for (EventCount::Ticket ticket; !is_met(need, ticket);) {
    const long slept = sleep_in(syscall_args(SYS_futex, ticket.word, FUTEX_WAIT, ticket.value,
                                             need.is_brief ? &kBriefWait : &kLookAgain));
    // Not all that a call waits for is announced.
    const bool looks_again = slept == -ETIMEDOUT && need.until == 0;
    if (thread().interrupted || looks_again) break;
  }
  // What has been fetched stays in the cache, but an error or a verdict is of no use afterwards.
  const bool lost = need.kind == Need::Kind::cache
                        ? need.miss.fresh || process().answers.was_error(thread().number)
                        : job().journal.released != released;
  Stall& state = thread().stall;
  state.lost_waits = std::min<uint8_t>(state.lost_waits + lost, kMostLostWaits);
}

}  // namespace

TimeOnMount::~TimeOnMount() { count_wait(job().statistics.waits[reason_], start_); }

long stall(EventCount::Ticket ticket, const char* reason, bool is_brief) {
  Program& mine = program();
  Stall& state = thread().stall;
  const AccountedWait accounted(reason);
  if (mine.shares_memory) give_up_regions();
  const bool yields = may_yield();
  const Time now = read_clock();
  if (!yields || state.since == 0) state.since = now;
  const Time waited = now - state.since;

  // A contender counts itself and then reads this, so one of us sees the other.
  mine.stalled_on = ticket.word;
  const Time left_for_threads = patience_with_threads() - waited;
  bool gives_way = yields && mine.contenders > 0 && left_for_threads <= 0;
  if (!gives_way) {
    const Time left_for_signals = kPatienceWithSignals - waited;
    const uint64_t handled = yields ? mine.caught & kInterrupts : 0;
    Time longest = to_time(kLookAgain);
    if (handled && left_for_signals > 0) longest = left_for_signals;
    if (yields && mine.is_threaded() && left_for_threads > 0)
      longest = std::min(longest, left_for_threads);
    if (is_brief) longest = std::min(longest, to_time(kBriefWait));
    const uint64_t wanted = (left_for_signals > 0 ? 0 : handled) | endings_that_need_no_care();
    gives_way = !mine.ending_signal && sleep_until(ticket, longest, wanted) && yields;
  }
  mine.stalled_on = nullptr;
  if (mine.ending_signal) end_by_signal(mine.ending_signal);
  if (!gives_way) return 0;
  state.has_yielded = true;
  state.may_yield = false;
  state.need = thread().need;
  state.need.ticket = ticket;
  if (state.need.kind == Need::Kind::nothing) state.need.kind = Need::Kind::progress;
  state.need.reason = reason;
  return kRestart;
}

bool yield_to_outside_calls() {
  constexpr uint32_t kMostPauses = 50;
  Thread& me = thread();
  const bool is_recent = read_clock() - program().last_call_outside < job().round_trip / 4;
  if (program().calls_outside == 0 || !is_recent || !may_yield() || ++me.pauses > kMostPauses)
    return false;
  me.stall.has_yielded = true;
  me.stall.may_yield = false;
  me.stall.need.kind = Need::Kind::nothing;
  return true;
}

long end_yielded_call(const SyscallArgs& call) {
  constexpr timespec kPause = to_span(100 * kMicrosecond);
  Thread& me = thread();
  if (!me.interrupted && me.stall.need.kind == Need::Kind::nothing) {
    sleep_in(syscall_args(SYS_nanosleep, &kPause, 0));
  } else if (!me.interrupted) {
    finish_wait(me.stall.need);
  }
  return me.interrupted ? result_for_signal(call) : kRestart;
}

void interrupt_restarted_call(Frame& frame, bool has_sa_restart) {
  const std::optional<long> number = std::exchange(thread().restarted_call, std::nullopt);
  thread().has_blocked = false;
  if (!number || frame[REG_RAX] != *number) return;
  const SyscallArgs call = syscall_args(*number, frame[REG_RDI]);
  const auto* next = reinterpret_cast<const uint8_t*>(frame[REG_RIP]);
  if (next[0] != 0x0f || next[1] != 0x05) return;
  if (!is_never_restarted(call) && (has_sa_restart || !is_slow(call))) return;
  frame[REG_RAX] = -EINTR;
  frame[REG_RCX] = frame[REG_RIP] += 2;
}

void act_on_interrupt(int signal) {
  set_signal_mask(program_mask() | ~bit_of(signal));
  set_signal_mask(kAllSignals);
  thread().stall.has_yielded = thread().interrupted && thread().stall.may_yield;
}

// The wake-up is lost if it comes just before the holder sleeps, so it is repeated.
void contend_for_program() {
  Program& mine = program();
  mine.contenders++;
  Time pause = kMillisecond;
  do {
    if (const void* word = mine.stalled_on) sys(SYS_futex, word, FUTEX_WAKE, INT_MAX);
    pause = std::min(4 * pause, kSecond);
  } while (!mine.lock.acquire(1, pause));
  mine.contenders--;
}

long call_unlocked(const SyscallArgs& call) {
  const long* a = call.arguments;
  const bool unlocks = program().is_threaded() && !thread().waits_at_end;
  if (unlocks) unlock_program();
  const long result = raw_syscall(call.number, a[0], a[1], a[2], a[3], a[4], a[5]);
  if (unlocks) lock_program();
  return result;
}

}  // namespace ahead::run

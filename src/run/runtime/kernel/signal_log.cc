#include "run/runtime/kernel/signal_log.h"

#include "run/runtime/kernel/signals.h"
#include "run/runtime/kernel/stall.h"
#include "run/runtime/kernel/waiting.h"

namespace ahead::run {
namespace {

size_t slot_of(int serial) { return static_cast<unsigned>(serial) % kSignalLogSize; }

// A signal that was sent to the whole group has reached the checkpoint too.
void drop_copy(int signal) {
  const uint64_t copy = bit_of(signal) & process().signals_in_checkpoint;
  const timespec at_once{};
  sys(SYS_rt_sigtimedwait, &copy, 0, &at_once, sizeof copy);
}

}  // namespace

bool merges_with_pending(int signal) {
  uint64_t pending = 0;
  block_signals();
  sys(SYS_rt_sigpending, &pending, sizeof pending);
  return signal < kFirstRealTimeSignal && pending & bit_of(signal);
}

// Only a thread that names itself may give a signal any origin.
void queue_signal(const siginfo_t& info, bool for_thread) {
  const pid_t me = thread().real_tid;
  if (for_thread) {
    sys(SYS_rt_tgsigqueueinfo, program().real_pid, me, info.si_signo, &info);
  } else {
    sys(SYS_rt_sigqueueinfo, me, info.si_signo, &info);
  }
}

// A rollback may come between any two of these stores, and goes by the serial in the log.
void log_signal(siginfo_t& info, LoggedSignal::Met met) {
  if (info.si_errno == 0 && from_outside(info, program().real_pid)) {
    const int serial = info.si_errno = ++process().signals_logged;
    LoggedSignal& logged = process().signal_log[slot_of(serial)];
    logged = {.signal = static_cast<uint8_t>(info.si_signo),
              .met = met,
              .code = static_cast<int16_t>(info.si_code),
              .sender = info.si_pid,
              .user = info.si_uid,
              .value = info.si_ptr};
    __atomic_store_n(&logged.serial, serial, __ATOMIC_RELEASE);
  }
  std::atomic_signal_fence(std::memory_order_release);
  thread().in_hand = nullptr;
}

bool take_logged_signal(siginfo_t& info) {
  const int serial = std::exchange(info.si_errno, 0);
  if (serial == 0) return true;
  int& taken = program().signals_taken[slot_of(serial)];
  if (taken == serial) return false;
  taken = std::max(taken, serial);
  // No rollback may go further back than the log does.
  if (serial % (kSignalLogSize / 2) == 0)
    retry_on_restart([] { return wait_until_committed("many signals"); });
  return true;
}

void drop_logged_signal(const siginfo_t& info) {
  int& taken = program().signals_taken[slot_of(info.si_errno)];
  taken = std::max(taken, info.si_errno);
}

void plan_redelivery() {
  Program& mine = program();
  process().awaiting_redelivery = 0;
  process().redelivery_planned_at = read_clock();
  for (size_t slot = 0; slot < kSignalLogSize; slot++) {
    const LoggedSignal& logged = process().signal_log[slot];
    if (logged.serial <= mine.signals_taken[slot]) continue;
    process().awaiting_redelivery |= 1u << slot;
    drop_copy(logged.signal);
  }
  const JobLock lock;
  for (const QueuedSignal& queued : process().queued) drop_copy(queued.info.si_signo);
}

void start_redelivery() {
  const int cancelling = std::exchange(process().cancelled_by, 0);
  redeliver_signals(cancelling ? bit_of(cancelling) : 0);
  {
    const JobLock lock;
    for (QueuedSignal& queued : process().queued) {
      queue_signal(queued.info, false);
      process().queued.remove(queued);
      job().heap.destroy(queued);
    }
  }
  if (cancelling) act_on_interrupt(cancelling);
}

void keep_pending_signals() {
  const uint64_t kept = ~(kReservedSignals | bit_of(SIGCHLD));
  {
    // The job's processes send signals under this lock, and from now on they go by this mark.
    const JobLock lock;
    process().ending_pid = program().real_pid;
  }
  uint64_t pending = 0;
  sys(SYS_rt_sigpending, &pending, sizeof pending);
  if (!(pending & kept)) return;
  const JobLock lock;
  const timespec at_once{};
  for (siginfo_t info; sys(SYS_rt_sigtimedwait, &kept, &info, &at_once, sizeof kept) > 0;)
    process().keep_queued(info);
}

void redeliver_signals(uint64_t awaited) {
  Program& mine = program();
  std::atomic<uint32_t>& awaiting = process().awaiting_redelivery;
  for (size_t age = 1; age <= kSignalLogSize && awaiting; age++) {
    const size_t slot = (process().signals_logged + age) % kSignalLogSize;
    const LoggedSignal& logged = process().signal_log[slot];
    if (!(awaiting & 1u << slot)) continue;
    const uint64_t bit = bit_of(logged.signal);
    const bool ready = logged.met == LoggedSignal::Met::by_default ||
                       mine.actions[logged.signal].handler || awaited & bit ||
                       (logged.met == LoggedSignal::Met::by_waiting && program_mask() & bit);
    if (!ready || !(awaiting.fetch_and(~(1u << slot)) & 1u << slot)) continue;
    if (merges_with_pending(logged.signal)) {
      mine.signals_taken[slot] = logged.serial;
      continue;
    }
    queue_signal(logged.describe(), false);
  }
}

long redeliver_all_signals() {
  if (!process().awaiting_redelivery) return 0;
  redeliver_signals(kAllSignals);
  return kRestart;
}

}  // namespace ahead::run

#include "run/state/lock.h"

#include <linux/futex.h>

#include <algorithm>
#include <climits>
#include <csignal>
#include <utility>

#include "run/state/job.h"
#include "run/state/notes.h"
#include "run/state/probes.h"

namespace ahead::run {
namespace {

void wake_all(const void* futex) { sys(SYS_futex, futex, FUTEX_WAKE, INT_MAX); }

// A sender that takes longer has been stopped or killed, or the machine is overloaded.
constexpr Time kPatienceWithSenders = 200 * kMillisecond;

// It fails at the user's RLIMIT_SIGPENDING. One to the process reaches a parked clone just as well,
// and a poller that it misses looks again by itself.
void send_wake_signal(Wakeups::Thread to) {
  if (sys(SYS_tgkill, to.process, to.thread, kWakeSignal) == -EAGAIN)
    send_runtime_signal(to.process, kWakeSignal);
}

}  // namespace

// At the user's RLIMIT_SIGPENDING only kill() still works, which cannot be told from an outsider's.
void send_runtime_signal(pid_t real_pid, int signal) {
  const siginfo_t info{.si_signo = signal, .si_code = kRuntimeCode};
  if (sys(SYS_rt_sigqueueinfo, real_pid, signal, &info) != -EAGAIN) return;
  job().has_run_out_of_signals = true;
  sys(SYS_kill, real_pid, signal);
}

bool is_runtime_signal(const siginfo_t& info) {
  if (!(bit_of(info.si_signo) & kSharedSignals)) return info.si_signo == SIGSYS;
  return info.si_code == SI_TKILL || info.si_code == kRuntimeCode ||
         (info.si_code == SI_USER && job().has_run_out_of_signals);
}

bool Mutex::spin_to_acquire(pid_t me) {
  // Most hold it for a microsecond, but some for dozens; and a sleeper is slow to wake.
  constexpr uint64_t kMostCycles = 200'000;
  if (try_acquire(me)) return true;
  for (const uint64_t start = __builtin_ia32_rdtsc();
       __builtin_ia32_rdtsc() - start < kMostCycles;) {
    __builtin_ia32_pause();
    if (word_.load(std::memory_order_relaxed) == 0 && try_acquire(me)) return true;
  }
  return false;
}

bool Mutex::acquire(pid_t me, Time patience) {
  const timespec timeout = to_span(patience);
  for (;;) {
    uint32_t seen = 0;
    if (word_.compare_exchange_strong(seen, me)) return true;
    if (!(seen & kContended) && !word_.compare_exchange_strong(seen, seen | kContended)) continue;
    if (sys(SYS_futex, &word_, FUTEX_WAIT, seen | kContended, &timeout) == -ETIMEDOUT) return false;
    if (spin_to_acquire(me)) return true;
  }
}

bool Mutex::take_over(pid_t dead, pid_t me) {
  uint32_t seen = word_;
  return static_cast<pid_t>(seen & ~kContended) == dead &&
         word_.compare_exchange_strong(seen, me | kContended);
}

// Waking one sleeper at a time would make each wait for the last to be scheduled.
void Mutex::release() {
  if (word_.exchange(0) & kContended) wake_all(&word_);
}

void Mutex::wake_everybody() { wake_all(&word_); }

void EventCount::notify() {
  AHEAD_CHECK_JOB_LOCKED();
  if (!has_waiters_) return;
  has_waiters_ = false;
  count_++;
  job().wakeups.wake(&count_);
}

void Wakeups::wake(const void* futex) {
  if (futex_count == kMost) return wake_all(futex);
  futexes[futex_count++] = futex;
}

void Wakeups::wake_thread(Thread thread) {
  if (thread_count == kMost) return send_wake_signal(thread);
  threads[thread_count++] = thread;
}

void Wakeups::signal_child_event(pid_t to) {
  if (const pid_t earlier = std::exchange(parent, to)) send_child_signal(earlier);
}

void Wakeups::send() const {
  if (parent) send_child_signal(parent);
  std::for_each_n(futexes, futex_count, wake_all);
  std::for_each_n(threads, thread_count, send_wake_signal);
  // If the socket is full, the supervisor is about to wake anyway.
  if (supervisor) send_note({.kind = Note::Kind::wake});
}

std::optional<WakeupsUnderWay::Receipt> WakeupsUnderWay::add(const Wakeups& wakeups) {
  const size_t slot = std::find(serials_, serials_ + kSlots, 0) - serials_;
  if (slot == kSlots) return std::nullopt;
  slots_[slot] = wakeups;
  serials_[slot].store(++last_serial_, std::memory_order_release);
  return Receipt{slot, last_serial_};
}

void WakeupsUnderWay::remove(Receipt receipt) {
  serials_[receipt.slot].compare_exchange_strong(receipt.serial, 0);
}

bool WakeupsUnderWay::is_empty() const {
  return std::count(serials_, serials_ + kSlots, 0) == kSlots;
}

void WakeupsUnderWay::flush(Time patience, pid_t parent) {
  Time deadline = 0;
  for (size_t slot = 0; slot < kSlots; slot++) {
    const uint64_t serial = serials_[slot];
    if (serial == 0 || (parent && slots_[slot].parent != parent)) continue;
    if (deadline == 0) deadline = read_clock() + patience;
    while (serials_[slot] == serial && read_clock() < deadline) sys(SYS_sched_yield);
    // If the slot has been used again the copy may be torn, but then its serial has changed too.
    const Wakeups owed = slots_[slot];
    std::atomic_thread_fence(std::memory_order_acquire);
    if (serials_[slot] != serial) continue;
    owed.send();
    remove({slot, serial});
  }
}

// Its callers are destructors of JobLock, in which the analysis counts the lock as released.
void unlock_job() AHEAD_LOCK_ANNOTATION(no_thread_safety_analysis) {
  AHEAD_CHECK_JOB_LOCKED();
  Job& shared = job();
  probe::job_unlocking();
  shared.journal.publish();
  if (shared.wakeups.is_empty()) {
    shared.lock.release();
  } else {
    // If we are killed on the way, the supervisor finds them in one place or the other.
    const Wakeups due = shared.wakeups;
    const auto receipt = shared.wakeups_under_way.add(due);
    if (!receipt) due.send();
    std::atomic_signal_fence(std::memory_order_seq_cst);
    shared.wakeups = {};
    shared.lock.release();
    if (receipt) due.send(), shared.wakeups_under_way.remove(*receipt);
  }
  probe::job_unlocked();
}

void await_child_signal(pid_t parent) {
  job().wakeups_under_way.flush(kPatienceWithSenders, parent);
}

void await_wakeups() { job().wakeups_under_way.flush(kPatienceWithSenders); }

}  // namespace ahead::run

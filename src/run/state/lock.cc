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

std::atomic<int>& child_signals(pid_t parent) {
  return job().child_signals[parent % std::size(job().child_signals)];
}

// await_zero() may have written this sender off already.
void count_down(std::atomic<int>& senders) {
  if (senders-- <= 0) senders++;
}

void send_child_signal(pid_t parent) {
  sys(SYS_kill, parent, SIGCHLD);
  count_down(child_signals(parent));
}

// The sender may have been stopped or killed from outside, so this gives up in the end.
void await_zero(std::atomic<int>& senders) {
  if (senders <= 0) return;
  const Time deadline = read_clock() + 200 * kMillisecond;
  while (senders > 0) {
    sys(SYS_sched_yield);
    if (read_clock() > deadline) senders = 0;
  }
}

void send_wake_signal(Wakeups::Thread to) { sys(SYS_tgkill, to.process, to.thread, kWakeSignal); }

}  // namespace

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
  child_signals(to)++;
  if (const pid_t earlier = std::exchange(parent, to)) send_child_signal(earlier);
}

void Wakeups::send() const {
  if (parent) send_child_signal(parent);
  std::for_each_n(futexes, futex_count, wake_all);
  std::for_each_n(threads, thread_count, send_wake_signal);
  // If the socket is full, the supervisor is about to wake anyway.
  if (supervisor) send_note({.kind = Note::Kind::wake});
}

void unlock_job() {
  AHEAD_CHECK_JOB_LOCKED();
  Job& shared = job();
  probe::job_unlocking();
  shared.journal.publish();
  Wakeups& pending = shared.wakeups;
  if (!pending.futex_count && !pending.thread_count && !pending.supervisor && !pending.parent) {
    shared.lock.release();
    return probe::job_unlocked();
  }
  const Wakeups due = pending;
  pending.futex_count = pending.thread_count = pending.parent = 0;
  pending.supervisor = false;
  shared.waking++;
  shared.lock.release();
  due.send();
  count_down(shared.waking);
  probe::job_unlocked();
}

void await_child_signal(pid_t parent) { await_zero(child_signals(parent)); }

void await_wakeups() { await_zero(job().waking); }

}  // namespace ahead::run

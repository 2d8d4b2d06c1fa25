#pragma once

#include <sys/types.h>

#include <atomic>
#include <optional>

#include "run/state/sys.h"

namespace ahead::run {

// A mutex that works across processes, and knows its holder.
class Mutex {
 public:
  bool try_acquire(pid_t me) {
    uint32_t free = 0;
    return word_.compare_exchange_strong(free, me);
  }
  bool spin_to_acquire(pid_t me);
  // False if it is still taken after `patience`.
  bool acquire(pid_t me, Time patience);
  void acquire(pid_t me) {
    while (!acquire(me, kSecond)) {
    }
  }
  // From a holder that is dead. False if somebody else has been quicker.
  bool take_over(pid_t dead, pid_t me);
  void release();
  // After a process has been killed, perhaps between releasing it and waking the sleepers.
  void wake_everybody();
  pid_t holder() const { return static_cast<pid_t>(word_ & ~kContended); }

 private:
  static constexpr uint32_t kContended = 1u << 31;

  std::atomic<uint32_t> word_ = 0;
};

// An event count: something to sleep on until it changes, without losing a wake-up. Both calls need
// the job's lock.
class EventCount {
 public:
  struct Ticket {
    const void* word;  // a futex
    uint32_t value;
  };

  Ticket prepare_wait() REQUIRES_JOB_LOCK {
    has_waiters_ = true;
    return {&count_, count_};
  }
  void notify() REQUIRES_JOB_LOCK;
  // Needs no lock, and may be out of date.
  bool is_awaited() const { return __atomic_load_n(&has_waiters_, __ATOMIC_RELAXED); }

 private:
  uint32_t count_ = 0;
  bool has_waiters_ = false;
};

// Wake-ups that are put off until the job's lock is free, since the woken will want it.
struct Wakeups {
  struct Thread {
    pid_t process, thread;
  };
  static constexpr int kMost = 8;  // of each kind; any more are sent at once

  void wake(const void* futex) REQUIRES_JOB_LOCK;
  void wake_thread(Thread thread) REQUIRES_JOB_LOCK;
  void signal_child_event(pid_t parent) REQUIRES_JOB_LOCK;
  bool is_empty() const { return !futex_count && !thread_count && !supervisor && !parent; }
  void send() const;

  int futex_count;
  int thread_count;
  bool supervisor;
  pid_t parent;  // to get SIGCHLD
  const void* futexes[kMost];
  Thread threads[kMost];
};

// The wake-ups that processes have left the lock with, and not finished sending. A sender may be
// stopped or killed at any instruction, by a rollback or from outside, and make would sleep for
// ever if its SIGCHLD went with it. So each leaves a copy here, which anybody may send in its
// place. One that is then sent twice does no harm.
class WakeupsUnderWay {
 public:
  struct Receipt {
    size_t slot;
    uint64_t serial;
  };

  // Empty if there is no room.
  std::optional<Receipt> add(const Wakeups& wakeups) REQUIRES_JOB_LOCK;
  // This and the rest need no lock.
  void remove(Receipt receipt);
  bool is_empty() const;
  // Returns once those that are here now have been sent: all, or those with SIGCHLD for `parent`.
  // After `patience`, it sends them itself.
  void flush(Time patience, pid_t parent = 0);

 private:
  static constexpr size_t kSlots = 16;

  uint64_t last_serial_;
  std::atomic<uint64_t> serials_[kSlots];  // 0 for a free slot
  Wakeups slots_[kSlots];
};

// Releases the job's lock, and sends the wake-ups.
void unlock_job();
// Before a parent that catches SIGCHLD learns of a child by waiting: the signal must not come
// later.
void await_child_signal(pid_t parent);
// Before killing or stopping a process, which may still owe some.
void await_wakeups() REQUIRES_JOB_LOCK;

}  // namespace ahead::run

#include "run/runtime/syscalls/mutexes.h"

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/syscalls/pass.h"

namespace ahead::run {
namespace {

using Word = std::atomic<uint32_t>;

// Whoever gets it here marks it as awaited, so that its unlock comes here too and wakes the next.
long lock(Word& word, bool waits, int clock, long deadline) {
  const auto me = static_cast<uint32_t>(thread().tid);
  for (;;) {
    uint32_t seen = word;
    const uint32_t owner = seen & FUTEX_TID_MASK;
    if (owner == me) return -EDEADLK;
    if (owner != 0 && !waits) return -EAGAIN;
    const uint32_t marked = seen | FUTEX_WAITERS | (owner == 0 ? me : 0);
    if (!word.compare_exchange_strong(seen, marked)) continue;
    if (owner == 0) return 0;
    const long slept = sleep_in(syscall_args(SYS_futex, &word, FUTEX_WAIT_BITSET_PRIVATE | clock,
                                             marked, deadline, 0, FUTEX_BITSET_MATCH_ANY));
    if (slept == 0 || slept == -EAGAIN) continue;
    return slept == -EINTR ? kRestart : slept;
  }
}

long unlock(Word& word) {
  if ((word & FUTEX_TID_MASK) != static_cast<uint32_t>(thread().tid)) return -EPERM;
  word = 0;
  return std::min(0L, sys(SYS_futex, &word, FUTEX_WAKE_PRIVATE, INT32_MAX));
}

// Outsiders may wait for such a mutex in the kernel, which allows no plain waiter beside them. So
// we look again and again, and join them only if there are any and it knows us.
long lock_shared(const SyscallArgs& call, Word& word, bool waits, clockid_t clock) {
  constexpr Time kLongestPause = 2 * kMillisecond;
  const auto me = static_cast<uint32_t>(thread().tid);
  const auto* deadline = reinterpret_cast<const timespec*>(waits ? call.arguments[3] : 0);
  if (deadline && !readable(deadline)) return -EFAULT;
  if (deadline && (deadline->tv_nsec < 0 || deadline->tv_nsec >= kSecond)) return -EINVAL;
  for (Time pause = 20 * kMicrosecond;; pause = std::min(2 * pause, kLongestPause)) {
    uint32_t seen = word;
    const uint32_t owner = seen & FUTEX_TID_MASK;
    if (owner == me) return -EDEADLK;
    if (seen & FUTEX_WAITERS && thread().tid == thread().real_tid) {
      if (const long result = sleep_in(call); result != -ESRCH)
        return result == -EINTR ? kRestart : result;
    } else if (owner == 0 && word.compare_exchange_strong(seen, seen | me)) {
      return 0;
    }
    if (!waits) return -EAGAIN;
    const timespec now = to_span(read_clock(clock)), rest = to_span(pause);
    if (deadline &&
        std::pair(now.tv_sec, now.tv_nsec) >= std::pair(deadline->tv_sec, deadline->tv_nsec))
      return -ETIMEDOUT;
    if (sleep_in(syscall_args(SYS_nanosleep, &rest, 0)) < 0) return kRestart;
  }
}

void release_robust_mutexes(const Thread& owner) {
  const robust_list_head* head = nullptr;
  size_t bytes;
  if (owner.tid == owner.real_tid || sys(SYS_get_robust_list, owner.real_tid, &head, &bytes) < 0 ||
      !head || !readable(head))
    return;
  // The lowest bit of a link says whether its mutex inherits priority.
  const auto entry_of = [](const robust_list* link) {
    return reinterpret_cast<const robust_list*>(as_word(link) & ~1L);
  };
  const auto rename = [&](const robust_list* entry) {
    auto* word = reinterpret_cast<Word*>(as_word(entry) + head->futex_offset);
    if (entry && writable(word) && (*word & FUTEX_TID_MASK) == static_cast<uint32_t>(owner.tid))
      *word ^= owner.tid ^ owner.real_tid;
  };
  rename(entry_of(head->list_op_pending));
  const robust_list* entry = entry_of(head->list.next);
  for (int left = ROBUST_LIST_LIMIT; left > 0 && entry != &head->list && readable(entry); left--) {
    rename(entry);
    entry = entry_of(entry->next);
  }
}

}  // namespace

long sys_futex(const SyscallArgs& call) {
  auto* word = reinterpret_cast<Word*>(call.arguments[0]);
  const int operation = static_cast<int>(call.arguments[1]);
  if ((operation & FUTEX_CMD_MASK) == FUTEX_WAKE_OP) return call_now(call);
  if (as_word(word) % sizeof *word != 0) return -EINVAL;
  if (!writable(word)) return -EFAULT;
  AHEAD_PASS(await_verdict());
  const int command = operation & FUTEX_CMD_MASK;
  if (command == FUTEX_WAIT_REQUEUE_PI || command == FUTEX_CMP_REQUEUE_PI) return -ENOSYS;
  const bool is_private = operation & FUTEX_PRIVATE_FLAG, waits = command != FUTEX_TRYLOCK_PI;
  if (command == FUTEX_UNLOCK_PI)
    return is_private || thread().tid != thread().real_tid ? unlock(*word) : call_now(call);
  const bool by_date = command == FUTEX_LOCK_PI || operation & FUTEX_CLOCK_REALTIME;
  if (is_private) return lock(*word, waits, by_date ? FUTEX_CLOCK_REALTIME : 0, call.arguments[3]);
  return lock_shared(call, *word, waits, by_date ? CLOCK_REALTIME : CLOCK_MONOTONIC);
}

void release_own_robust_mutexes() { release_robust_mutexes(thread()); }

// The others may run on for a moment, but cannot make a call.
void release_all_robust_mutexes() {
  if (!program().mappings) return;
  for (const Thread& one : program().threads) release_robust_mutexes(one);
}

}  // namespace ahead::run

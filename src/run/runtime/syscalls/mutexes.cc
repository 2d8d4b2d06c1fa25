#include "run/runtime/syscalls/mutexes.h"

#include <poll.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include "run/runtime/kernel/hexadecimal.h"
#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/relay.h"
#include "run/runtime/mm/futexes.h"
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

uint64_t take_hexadecimal(std::string_view& text) {
  const uint64_t number = hexadecimal(text);
  const size_t end = std::min(text.find_first_of(" -"), text.size());
  text.remove_prefix(std::min(end + 1, text.size()));
  return number;
}

// Opens the file that is mapped at this address, and says where in it that is.
long open_mapped_file(uint64_t address, uint64_t& offset) {
  const OwnedFd table(sys(SYS_open, "/proc/thread-self/maps", O_RDONLY | O_CLOEXEC));
  const std::span<char> room = scratch<char>(Thread::kScratchBytes);
  size_t size = 0;
  for (long got; (got = sys(SYS_read, table.get(), room.data() + size, room.size() - size)) > 0;)
    size += got;
  // Each line is "START-END rw-s OFFSET DEVICE INODE PATH".
  for (std::string_view rest(room.data(), size); rest.find('\n') != rest.npos;) {
    std::string_view line = rest.substr(0, rest.find('\n'));
    rest.remove_prefix(line.size() + 1);
    const uint64_t start = take_hexadecimal(line), end = take_hexadecimal(line);
    if (address < start || address >= end || line.find('/') == line.npos) continue;
    line.remove_prefix(line.find(' ') + 1);
    offset = take_hexadecimal(line) + address - start;
    Path path;
    path.assign(line.substr(line.find('/')));
    return sys(SYS_open, path.c_str(), O_PATH | O_CLOEXEC);
  }
  return -ENOENT;
}

// By a thread that has been through a rollback. Only outsiders wait for it in the kernel.
long unlock_shared(Word& word) {
  const auto me = static_cast<uint32_t>(thread().tid);
  if (word == (me | FUTEX_WAITERS) && thread().tid == process().pid && process().has_relay) {
    AHEAD_PASS(wait_until_committed("a futex in shared memory"));
    uint64_t offset = 0;
    const OwnedFd file(open_mapped_file(as_word(&word), offset));
    if (file.get() >= 0) have_relay_unlock(static_cast<int>(file.get()), offset);
    if ((word & FUTEX_TID_MASK) != me) return 0;
  }
  return unlock(word);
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

// When a thread first has to wait for such a mutex. The choice is final, since the kernel allows no
// plain waiter beside its own.
long choose_who_keeps_mutexes() {
  Program& mine = program();
  const auto has_been_renamed = [&] {
    for (const Thread& one : mine.threads) {
      if (one.tid != one.real_tid) return true;
    }
    return false;
  };
  if (!has_been_renamed()) AHEAD_PASS(wait_until_committed("giving up checkpoints"));
  mine.inheriting_mutexes =
      has_been_renamed() ? Program::Mutexes::imitated : Program::Mutexes::kernels;
  if (mine.inheriting_mutexes == Program::Mutexes::kernels)
    mine.unclonable = CloneObstacle::inheriting_mutex;
  return 0;
}

long wait_in_kernel(SyscallArgs call) {
  const auto* timeout = reinterpret_cast<const timespec*>(call.arguments[3]);
  if (!timeout || (call.arguments[1] & FUTEX_CMD_MASK) != FUTEX_WAIT) return sleep_in(call);
  if (!readable(timeout)) return -EFAULT;
  timespec left = *timeout;
  call.arguments[3] = as_word(&left);
  return sleep_in(call, nullptr, &left);
}

// The watcher has no Thread of its own, so this asks the kernel, rather than catching a fault.
bool is_usable(const void* address, int advice) {
  return sys(SYS_madvise, as_word(address) & ~(kPage - 1), 1, advice) == 0;
}

// Visits each robust mutex that has `holder` in it, on the list that libc keeps for the kernel.
void for_each_robust_mutex(const robust_list_head* head, pid_t holder, auto visit) {
  if (!head || !is_usable(head, MADV_POPULATE_READ)) return;
  // The lowest bit of a link says whether its mutex inherits priority.
  const auto entry_of = [](const robust_list* link) {
    return reinterpret_cast<const robust_list*>(as_word(link) & ~1L);
  };
  const auto look_at = [&](const robust_list* entry) {
    auto* word = reinterpret_cast<Word*>(as_word(entry) + head->futex_offset);
    if (entry && is_usable(word, MADV_POPULATE_WRITE) &&
        (*word & FUTEX_TID_MASK) == static_cast<uint32_t>(holder))
      visit(*word);
  };
  look_at(entry_of(head->list_op_pending));
  const robust_list* entry = entry_of(head->list.next);
  for (int left = ROBUST_LIST_LIMIT; left > 0 && entry != &head->list; left--) {
    if (!is_usable(entry, MADV_POPULATE_READ)) return;
    const robust_list* next = entry_of(entry->next);  // its next holder changes this
    look_at(entry);
    entry = next;
  }
}

// Null unless the thread has been through a rollback, and so needs our help.
const robust_list_head* robust_list_of(const Thread& owner) {
  const robust_list_head* head = nullptr;
  size_t bytes;
  if (owner.tid != owner.real_tid) sys(SYS_get_robust_list, owner.real_tid, &head, &bytes);
  return head;
}

void swap_ids_in_mutexes(const Thread& owner, pid_t present) {
  for_each_robust_mutex(robust_list_of(owner), present,
                        [&](Word& word) { word ^= owner.tid ^ owner.real_tid; });
}

// What the watcher knows, at the top of its stack.
struct Watch {
  static constexpr size_t kMostThreads = 1024, kStackBytes = 64 * kKiB;

  pid_t process;
  size_t count;
  struct {
    pid_t tid;
    const robust_list_head* list;
  } threads[kMostThreads];
};

void await_end_of(pid_t pid) {
  const OwnedFd handle(sys(SYS_pidfd_open, pid, 0));
  pollfd end{static_cast<int>(handle.get()), POLLIN};
  while (handle.get() >= 0 && sys(SYS_poll, &end, 1, -1) == -EINTR) {
  }
}

void stop_watcher() {
  auto& watcher = program().mutex_watcher;
  if (watcher.watched == program().real_pid && watcher.pid > 0) {
    sys(SYS_kill, watcher.pid, SIGKILL);
    await_end_of(watcher.pid);  // or it would keep the mapped files open
  }
  watcher.watched = watcher.pid = 0;
}

}  // namespace

static long futex_by_kernel(const SyscallArgs& call) {
  auto* word = reinterpret_cast<Word*>(call.arguments[0]);
  const int operation = static_cast<int>(call.arguments[1]);
  const int command = operation & FUTEX_CMD_MASK;
  const bool inherits_priority =
      command != FUTEX_WAKE_OP && std::ranges::count(kTrappedFutexOperations, command) > 0;
  if (!inherits_priority) {
    const bool is_wait = command == FUTEX_WAIT || command == FUTEX_WAIT_BITSET;
    if (operation & FUTEX_PRIVATE_FLAG) return is_wait ? wait_in_kernel(call) : call_now(call);
    // A wake-up tells another process something even if no store comes with it. No rollback could
    // take one back from the process that got it, or give it to that process a second time.
    AHEAD_PASS(wait_until_committed("a futex in shared memory"));
    return is_wait ? wait_in_kernel(call) : sleep_in(call);
  }
  if (as_word(word) % sizeof *word != 0) return -EINVAL;
  if (!writable(word)) return -EFAULT;
  AHEAD_PASS(await_verdict());
  if (command == FUTEX_WAIT_REQUEUE_PI || command == FUTEX_CMP_REQUEUE_PI) return -ENOSYS;
  const bool is_private = operation & FUTEX_PRIVATE_FLAG, waits = command != FUTEX_TRYLOCK_PI;
  const bool is_between_threads =
      is_private || find_thread(static_cast<pid_t>(*word & FUTEX_TID_MASK));
  const auto& keeper = program().inheriting_mutexes;
  if (keeper == Program::Mutexes::undecided && is_between_threads && waits &&
      command != FUTEX_UNLOCK_PI)
    AHEAD_PASS(choose_who_keeps_mutexes());
  if (keeper == Program::Mutexes::kernels && is_between_threads) {
    const long result = sleep_in(call);
    return result == -EINTR ? kRestart : result;
  }
  if (command == FUTEX_UNLOCK_PI && is_private) return unlock(*word);
  if (command == FUTEX_UNLOCK_PI)
    return thread().tid != thread().real_tid ? unlock_shared(*word) : call_now(call);
  const bool by_date = command == FUTEX_LOCK_PI || operation & FUTEX_CLOCK_REALTIME;
  if (is_private) return lock(*word, waits, by_date ? FUTEX_CLOCK_REALTIME : 0, call.arguments[3]);
  return lock_shared(call, *word, waits, by_date ? CLOCK_REALTIME : CLOCK_MONOTONIC);
}

long sys_futex(const SyscallArgs& call) { return futex_in_shared_memory(call, futex_by_kernel); }

extern "C" long clone_calling(long flags, void* stack, void (*main)(const Watch*));

// Does what the kernel does for a thread whose id it recognises.
static void watch_for_death(const Watch* watch) {
  sys(SYS_close_range, 0, ~0u, 0);
  sys(SYS_setsid);
  sys(SYS_prctl, PR_SET_NAME, kParkedName);
  await_end_of(watch->process);
  for (const auto& [tid, list] : std::span(watch->threads, watch->count)) {
    for_each_robust_mutex(list, tid, [](Word& word) {
      for (uint32_t seen = word;
           !word.compare_exchange_weak(seen, (seen & FUTEX_WAITERS) | FUTEX_OWNER_DIED);) {
      }
      sys(SYS_futex, &word, FUTEX_WAKE, 1);
    });
  }
  sys(SYS_exit_group, 0);
}

void start_mutex_watcher() {
  Program& mine = program();
  mine.mutex_watcher.watched = mine.real_pid;
  mine.mutex_watcher.pid = 0;
  Watch* watch = nullptr;
  for (const Thread& one : mine.threads) {
    const robust_list_head* list = mine.borrows_memory ? nullptr : robust_list_of(one);
    if (list && !watch) {
      const long room = sys(SYS_mmap, 0, Watch::kStackBytes + sizeof(Watch), PROT_READ | PROT_WRITE,
                            MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
      if (room < 0) return;
      watch = reinterpret_cast<Watch*>(room + Watch::kStackBytes);
      watch->process = mine.real_pid;
    }
    if (list && watch->count < Watch::kMostThreads)
      watch->threads[watch->count++] = {one.tid, list};
  }
  if (!watch) return;
  block_signals();
  process().mutex_watcher = mine.mutex_watcher.pid =
      static_cast<pid_t>(clone_calling(CLONE_VM | CLONE_PARENT | SIGCHLD, watch, watch_for_death));
}

void release_own_robust_mutexes() { swap_ids_in_mutexes(thread(), thread().tid); }

// The others may run on for a moment, but cannot make a call.
void release_all_robust_mutexes() {
  if (!program().mutex_watcher.is_wanted || program().borrows_memory) return;
  for (const Thread& one : program().threads) swap_ids_in_mutexes(one, one.tid);
  stop_watcher();
}

void keep_all_robust_mutexes() {
  if (!program().mutex_watcher.is_wanted || program().borrows_memory) return;
  for (const Thread& one : program().threads) swap_ids_in_mutexes(one, one.real_tid);
}

}  // namespace ahead::run

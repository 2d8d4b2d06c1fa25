#include "run/supervisor/output/lock_keeper.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <algorithm>
#include <csignal>
#include <future>
#include <vector>

#include "run/supervisor/start/region.h"

namespace ahead::run {
namespace {

constexpr Time kMoment = 3 * kMillisecond;

auto start_on(Worker& thread, auto task) {
  const auto work = std::make_shared<std::packaged_task<decltype(task())()>>(std::move(task));
  auto result = work->get_future();
  thread.post([work] { (*work)(); });
  return result;
}

auto run_on(Worker& thread, auto task) { return start_on(thread, std::move(task)).get(); }

// Whether one process of the job waits for another, perhaps by way of more, and no rollback can
// change that.
bool waits_for(pid_t waiter, pid_t holder) {
  const JobLock lock;
  for (int step = 0; step < LocalLocks::kLongestCycle; step++) {
    const Process* process = job().processes.find(waiter);
    if (!process || process->horizon > job().journal.released) return false;
    const LocalLocks::Held* held = job().local_locks.awaited_by(*process);
    if (!held) return false;
    if ((waiter = held->pid) == holder) return true;
  }
  return false;
}

LockAnswer lock_range(int fd, const Mutation& lock, int set_command, int test_command) {
  const bool tests = lock.has(Mutation::kOnlyTests);
  struct flock range {
    .l_type = static_cast<short>(lock.mode), .l_start = static_cast<off_t>(lock.offset),
    .l_len = static_cast<off_t>(lock.length)
  };
  if (::fcntl(fd, tests ? test_command : set_command, &range) < 0) return {errno};
  return {tests && range.l_type != F_UNLCK ? EAGAIN : 0, range};
}

// The kernel finds a deadlock only among those who block. Two jobs that each do so for a moment, at
// the same pace, may never meet. So all who try early in a second block until the same time.
Time time_to_block() {
  constexpr Time kMeeting = 100 * kMillisecond;
  return std::max(kMoment, kMeeting - read_clock(CLOCK_REALTIME) % kSecond);
}

// Gives EAGAIN once it has blocked for a moment.
LockAnswer lock_or_find_deadlock(int fd, const Mutation& lock) {
  struct sigaction interrupt {};
  interrupt.sa_handler = [](int) {};
  ::sigaction(SIGURG, &interrupt, nullptr);
  sigevent event{.sigev_signo = SIGURG, .sigev_notify = SIGEV_THREAD_ID};
  event._sigev_un._tid = ::gettid();
  timer_t timer;
  if (::timer_create(CLOCK_MONOTONIC, &event, &timer) < 0)
    return lock_range(fd, lock, F_SETLK, F_GETLK);
  sigset_t urgent;
  sigemptyset(&urgent), sigaddset(&urgent, SIGURG);
  ::pthread_sigmask(SIG_UNBLOCK, &urgent, nullptr);
  const itimerspec again_and_again{to_span(kMoment), to_span(time_to_block())};
  ::timer_settime(timer, 0, &again_and_again, nullptr);
  LockAnswer answer = lock_range(fd, lock, F_SETLKW, F_GETLK);
  ::timer_delete(timer);
  ::pthread_sigmask(SIG_BLOCK, &urgent, nullptr);
  if (answer.error == EINTR) answer.error = EAGAIN;
  return answer;
}

}  // namespace

// By the time of the first lock, there may be no room for a thread.
LockKeeper::LockKeeper() { holders_.emplace_back().thread.try_to_start(); }

LockAnswer LockKeeper::lock(const LocalChange& change) {
  const Mutation& lock = change.mutation;
  const int fd = change.locked_through->kernel_fd;
  if (change.opened->role == Description::Role::process_locks) return lock_as_process(change);
  if (!lock.has(Mutation::kFlock)) return lock_range(fd, lock, F_OFD_SETLK, F_OFD_GETLK);
  const int operation = lock.mode == F_WRLCK ? LOCK_EX : lock.mode == F_RDLCK ? LOCK_SH : LOCK_UN;
  return {::flock(fd, operation | LOCK_NB) < 0 ? errno : 0};
}

bool LockKeeper::make_ready(Holder& holder) {
  if (holder.has_table || !holder.thread.try_to_start()) return holder.has_table;
  return holder.has_table = run_on(holder.thread, [kept = receiver_.get()] {
           if (::close_range(kept + 1, ~0u, CLOSE_RANGE_UNSHARE) < 0) return false;
           return ::close_range(0, kept - 1, 0), true;
         });
}

LockKeeper::Holder* LockKeeper::holder_for(const Description& owner, pid_t process) {
  if (const auto known = by_owner_.find(&owner); known != by_owner_.end()) return known->second;
  if (int ends[2]; !sender_) {
    if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends) < 0) return nullptr;
    sender_ = Fd(ends[0]), receiver_ = Fd(ends[1]);
  }
  auto found = std::ranges::find_if(holders_, [&](const Holder& one) {
    return one.process == process && !one.open.empty() && !one.open.contains(owner.locked);
  });
  if (found == holders_.end())
    found = std::ranges::find_if(holders_, [](const Holder& one) { return one.open.empty(); });
  if (found == holders_.end()) found = holders_.emplace(found);
  if (!make_ready(*found)) {
    found = std::ranges::find_if(holders_, [&](const Holder& one) {
      return one.has_table && !one.open.contains(owner.locked);
    });
  }
  if (found == holders_.end()) return nullptr;
  found->process = found->open.empty() || found->process == process ? process : 0;
  found->open[owner.locked];
  return by_owner_[&owner] = &*found;
}

// Returns its number in the holder's table, or an error.
int LockKeeper::lend(Holder& holder, const Fd& file) {
  if (!file || send_descriptor(sender_.get(), "", 1, file.get(), 0) < 0) return -ENOLCK;
  return run_on(holder.thread, [&] {
    char byte;
    return static_cast<int>(receive_descriptor(receiver_.get(), &byte, sizeof byte));
  });
}

// The kernel does not know who waits for whom within the job. So the holders of those who wait for
// this process block meanwhile on a file that its holder has locked for the purpose.
LockAnswer LockKeeper::block_with_waiters(Holder& holder, int fd, const Mutation& lock) {
  std::vector<Holder*> waiters;
  for (Holder& other : holders_) {
    if (&other != &holder && !other.open.empty() && waits_for(other.process, holder.process))
      waiters.push_back(&other);
  }
  const Fd file(waiters.empty() ? -1 : ::memfd_create("ahead-waiters", MFD_CLOEXEC));
  const int gate = lend(holder, file);
  std::vector<std::future<int>> errors;
  if (gate >= 0) {
    run_on(holder.thread, [&] { return lock_range(gate, {.mode = F_WRLCK}, F_SETLK, F_GETLK); });
    for (Holder* waiter : waiters) {
      errors.push_back(start_on(waiter->thread, [own = lend(*waiter, file)] {
        const Fd closed(std::max(own, -1));
        return lock_range(own, {.mode = F_RDLCK}, F_SETLKW, F_GETLK).error;
      }));
    }
  }
  LockAnswer answer = run_on(holder.thread, [&] {
    const Fd closed(std::max(gate, -1));
    return lock_or_find_deadlock(fd, lock);
  });
  for (std::future<int>& error : errors) {
    if (error.get() == EDEADLK && answer.error == EAGAIN) answer.error = EDEADLK;
  }
  return answer;
}

LockAnswer LockKeeper::lock_as_process(const LocalChange& change) {
  const Description& through = *change.locked_through;
  Holder* const holder = holder_for(*change.opened, static_cast<pid_t>(change.mutation.author));
  if (!holder) return {ENOLCK};
  std::map<Position, int>& open = holder->open[change.opened->locked];
  const bool is_new = !open.contains(through.opened_at);
  if (is_new && send_descriptor(sender_.get(), "", 1, through.kernel_fd, 0) < 0) return {ENOLCK};
  if (change.may_deadlock && holder->process != 0 && !is_new)
    return block_with_waiters(*holder, open[through.opened_at], change.mutation);
  return run_on(holder->thread, [&]() -> LockAnswer {
    if (char byte; is_new) {
      const long fd = receive_descriptor(receiver_.get(), &byte, sizeof byte);
      if (fd < 0) return {ENOLCK};
      open[through.opened_at] = static_cast<int>(fd);
    }
    return lock_range(open[through.opened_at], change.mutation, F_SETLK, F_GETLK);
  });
}

void LockKeeper::unlock_all(const Description& owner) {
  if (const auto known = by_owner_.extract(&owner)) {
    Holder* const holder = known.mapped();
    run_on(holder->thread, [&] {
      for (const auto& [opened_at, fd] : holder->open[owner.locked]) ::close(fd);
    });
    holder->open.erase(owner.locked);
  }
  // Closing would not do, since checkpoints may have it open still. But if it has been given to a
  // process outside the job, its locks last until that has closed it too.
  if (owner.kernel_fd < 0 || owner.has_kernel_lock) return;
  ::flock(owner.kernel_fd, LOCK_UN);
  lock_range(owner.kernel_fd, {.mode = F_UNLCK}, F_OFD_SETLK, F_OFD_GETLK);
}

}  // namespace ahead::run

#include "run/runtime/syscalls/epoll.h"

#include <linux/magic.h>
#include <sys/statfs.h>

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/shared_signals.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/syscalls/early_input.h"
#include "run/runtime/syscalls/hand_over.h"
#include "run/runtime/syscalls/open.h"
#include "run/runtime/syscalls/pass.h"
#include "run/runtime/syscalls/pipes.h"
#include "run/runtime/syscalls/poll.h"
#include "run/runtime/syscalls/signals.h"
#include "run/runtime/syscalls/transfers.h"
#include "run/runtime/vfs/streams.h"

namespace ahead::run {
namespace {

using Kind = Descriptor::Kind;

std::span<Interest> interests() { return {program().interests, program().interest_count}; }

// The rest keep their order.
void drop(Interest& interest) {
  std::copy(&interest + 1, interests().data() + interests().size(), &interest);
  program().interest_count--;
}

// In Description::given_memberships.
uint64_t membership_bit(int epoll, int fd) {
  return uint64_t{1} << mix(descriptor(epoll).shared->opened_at, fd) % 64;
}

// In the set's own: the numbers of the descriptors that have ever been the kernel's members.
uint64_t number_bit(int fd) { return uint64_t{1} << fd % 64; }

void note_outside_member(int epoll) {
  program().has_outsiders_in_epoll = true;
  if (Description* set = descriptor(epoll).shared) set->has_outside_members = true;
}

// Forgets those that have been closed, and gives the kernel those of this set that have turned
// real. Only a clone could take back that, or what the caller goes on to change.
long tidy(int epoll) {
  AHEAD_PASS(await_verdict());
  for (size_t i = interests().size(); i-- > 0;) {
    Interest& interest = interests()[i];
    const Descriptor& end = descriptor(interest.fd);
    if (end.in_epoll && (end.kind == Kind::pipe || interest.set != descriptor(epoll).epoll_set))
      continue;
    if (end.in_epoll) {
      epoll_event event{interest.events, {.u64 = interest.data}};
      AHEAD_PASS(wait_until_committed("epoll"));
      const long added = sys(SYS_epoll_ctl, epoll, EPOLL_CTL_ADD, interest.fd, &event);
      if (added != -EEXIST) AHEAD_PASS(added);
      note_outside_member(epoll);
      descriptor(epoll).shared->given_memberships |= number_bit(interest.fd);
      if (end.shared) end.shared->given_memberships |= membership_bit(epoll, interest.fd);
    }
    drop(interest);
  }
  return 0;
}

// Of the harmless devices, only this one can be polled.
bool is_random(int fd) {
  constexpr dev_t kRandom = 1 << 8 | 8;
  struct stat status;
  return sys(SYS_fstat, fd, &status) == 0 && status.st_rdev == kRandom;
}

// Whose own members may be outsiders'. No set has the runtime's descriptor as a member.
bool is_epoll_set(int fd) { return sys(SYS_epoll_ctl, fd, EPOLL_CTL_DEL, kNotesFd, 0) == -ENOENT; }

Interest* find_interest(uint32_t set, int fd) {
  const auto found = std::ranges::find_if(
      interests(), [&](const Interest& one) { return one.set == set && one.fd == fd; });
  return found == interests().end() ? nullptr : &*found;
}

long change_interest(uint32_t set, int operation, int fd, const epoll_event* event) {
  Interest* interest = find_interest(set, fd);
  if (operation != EPOLL_CTL_ADD && operation != EPOLL_CTL_MOD && operation != EPOLL_CTL_DEL)
    return -EINVAL;
  if (operation != EPOLL_CTL_DEL && !readable(event)) return -EFAULT;
  if ((operation == EPOLL_CTL_ADD) == (interest != nullptr)) return interest ? -EEXIST : -ENOENT;
  if (operation == EPOLL_CTL_DEL) return drop(*interest), 0;
  if (!interest) interest = &program().interests[program().interest_count++];
  *interest = {set, fd, event->events | EPOLLERR | EPOLLHUP, event->data.u64};
  program().descriptors[fd].in_epoll = true;
  for (const Thread& other : program().threads) {
    if (other.awaits_events) sys(SYS_tgkill, program().real_pid, other.real_tid, kWakeSignal);
  }
  return 0;
}

// Interests are one process's own, so a set that is used while two processes have it is handed
// over.
long claim(int epoll) {
  Description* set = descriptor(epoll).epoll_set ? descriptor(epoll).shared : nullptr;
  if (!set) return 0;
  // A child that vfork has made, or that is in execve, will not use it. `go build` nearly always
  // has one.
  const auto is_shared = [&]() REQUIRES_JOB_LOCK {
    uint32_t users = set->holders;
    for (const Process& child : process().children)
      users -= !child.is_copy_of_parent && set->is_held_by(child);
    return users > 1;
  };
  // A forked child that is on its way to execve is about to let go.
  constexpr timespec kMoment = to_span(kMillisecond / 4);
  for (int tries = 0; tries < 80 && set->holders > 1 && !set->handed_over; tries++) {
    if (const JobLock lock; !is_shared()) break;
    sys(SYS_nanosleep, &kMoment, 0);
  }
  const long shared = with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    if (is_shared() || set->handed_over) return 1;
    return set->released.observe(actor()) ? 0 : need_checkpoint();
  });
  return shared == 1 ? hand_over_epoll(epoll) : shared;
}

// EPOLLEXCLUSIVE wakes one of the workers of a server such as nginx. The kernel counts only those
// that sleep in epoll_wait itself, and would wake all who poll their sets as look_once() does.
long sleep_in_kernel(int epoll, std::span<epoll_event> events, timespec* timeout,
                     const uint64_t* mask) {
  AHEAD_PASS(wait_until_committed("epoll"));
  const Time start = read_clock();
  uint64_t real_mask;
  program().calls_outside++;
  const long got = sleep_with_mask(
      syscall_args(SYS_epoll_pwait2, epoll, events.data(), events.size(), timeout, &real_mask, 8),
      real_mask, mask);
  program().calls_outside--;
  if (got == 0 && timeout && timeout->tv_sec < INT32_MAX)
    *timeout = to_span(std::max<Time>(to_time(*timeout) - (read_clock() - start), 0));
  return got;
}

long take_events(int epoll, std::span<epoll_event> events) {
  const ShownSignals shown;
  return sys(SYS_epoll_wait, epoll, events.data(), events.size(), 0);
}

// Returns how many events there are; perhaps 0 before the time is up.
long look_once(int epoll, std::span<epoll_event> events, timespec* timeout, const uint64_t* mask) {
  AHEAD_PASS(claim(epoll));
  AHEAD_PASS(tidy(epoll));
  const uint32_t set = descriptor(epoll).epoll_set;
  if (!set && program().has_exclusive_epoll && !held_signals())
    return sleep_in_kernel(epoll, events, timeout, mask);
  pollfd fds[1 + kMaxInterests];
  PipeEdge edges[1 + kMaxInterests];
  fds[0] = {.fd = epoll, .events = POLLIN};
  size_t count = 1;
  for (const Interest& interest : interests()) {
    if (interest.set != set) continue;
    edges[count] = {(interest.events & EPOLLET) != 0, interest.reported};
    fds[count++] = {.fd = interest.fd, .events = static_cast<short>(interest.events)};
  }
  thread().awaits_events = true;
  const long ready = poll_once({fds, count}, timeout, mask, edges);
  thread().awaits_events = false;
  if (ready <= 0) return ready;
  AHEAD_PASS(fds[0].revents ? wait_until_committed("epoll") : await_verdict());
  const long theirs = fds[0].revents ? take_events(epoll, events) : 0;
  AHEAD_PASS(theirs);
  size_t filled = theirs;
  for (size_t i = 1; i < count && filled < events.size(); i++) {
    Interest* found = fds[i].revents ? find_interest(set, fds[i].fd) : nullptr;
    if (!found) continue;
    const epoll_event event{static_cast<uint16_t>(fds[i].revents), {.u64 = found->data}};
    if (give(&events[filled], event) < 0) return static_cast<long>(filled) ?: -EFAULT;
    filled++;
    found->reported = edges[i].now;
    // To the back, so that each gets its turn.
    std::rotate(found, found + 1, interests().data() + interests().size());
  }
  return static_cast<long>(filled);
}

// Unlike files on a disk, these may tell of changes, as /proc/self/mountinfo and cgroup.events do.
bool is_kernel_table(int fd) {
  constexpr long kSystems[] = {PROC_SUPER_MAGIC,    SYSFS_MAGIC,   CGROUP_SUPER_MAGIC,
                               CGROUP2_SUPER_MAGIC, DEBUGFS_MAGIC, TRACEFS_MAGIC};
  struct statfs system;
  return descriptor(fd).kind == Kind::local && !descriptor(fd).is_folder &&
         sys(SYS_fstatfs, fd, &system) == 0 && std::ranges::count(kSystems, system.f_type) > 0;
}

// As it does most of /proc/self, which must stay ours to be read after a rollback.
bool epoll_refuses(int fd) {
  const OwnedFd trial(open_own([] { return sys(SYS_epoll_create1, EPOLL_CLOEXEC); }));
  epoll_event event{};
  return sys(SYS_epoll_ctl, trial.get(), EPOLL_CTL_ADD, fd, &event) == -EPERM;
}

}  // namespace

bool has_outside_members(int epoll) {
  const Descriptor& set = descriptor(epoll);
  return (set.shared && set.shared->has_outside_members) ||
         (!set.epoll_set && program().has_outsiders_in_epoll);
}

bool has_had_kernel_members(int epoll) {
  const Descriptor& set = descriptor(epoll);
  return !set.epoll_set || set.shared->handed_over || set.shared->given_memberships != 0;
}

long sys_epoll_create1(int flags) {
  OwnedFd made(sys(SYS_epoll_create1, flags));
  AHEAD_PASS(made.get());
  if (made.get() >= kMaxDescriptors) return made.keep();
  Descriptor set{.cloexec = flags != 0, .epoll_set = ++program().epoll_sets};
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK {
    return set.shared = &Description::open(actor(), process(), {.flags = O_RDWR}), 0;
  }));
  return install(made, set);
}

long sys_epoll_create(int size) { return size > 0 ? sys_epoll_create1(0) : -EINVAL; }

long hand_over_inherited_epolls() {
  for (int fd = 0; fd < program().descriptor_end; fd++) {
    Descriptor& set = descriptor(fd);
    if (!set.epoll_set || set.cloexec) continue;
    if (std::ranges::count(interests(), set.epoll_set, &Interest::set) > 0) {
      AHEAD_PASS(hand_over_epoll(fd));
    } else {
      // That needs no wait. Whoever else has the set hands over its own members at its next use.
      AHEAD_PASS(await_verdict());
      std::atomic_ref(set.shared->handed_over) = true;
      set.epoll_set = 0;
    }
  }
  return 0;
}

long sys_epoll_ctl(int epoll, int operation, int fd, epoll_event* event) {
  if (is_kernel_table(fd) && !epoll_refuses(fd))
    AHEAD_PASS(hand_over_descriptor(fd, Recipient::plain_program));
  if (is_file(fd) || (descriptor(fd).kind == Kind::harmless && !is_random(fd))) return -EPERM;
  // A set holds the description, and would lose it if a later F_SETFL had to replace that.
  if (operation == EPOLL_CTL_ADD) AHEAD_PASS(give_own_description(fd));
  AHEAD_PASS(hand_over_epoll(fd));
  if (operation != EPOLL_CTL_DEL && readable(event) && event->events & EPOLLEXCLUSIVE) {
    AHEAD_PASS(hand_over_epoll(epoll));
    program().has_exclusive_epoll = true;
  }
  AHEAD_PASS(claim(epoll));
  // The kernel could not be given a one-shot that is spent: it would report a hang-up again.
  if (operation != EPOLL_CTL_DEL && own_pipe(fd) && readable(event) && event->events & EPOLLONESHOT)
    AHEAD_PASS(make_pipe_real(fd));
  AHEAD_PASS(tidy(epoll));
  const bool is_pipe = descriptor(fd).kind == Kind::pipe;
  const uint32_t set = descriptor(epoll).epoll_set;
  if (is_pipe && set && (interests().size() < kMaxInterests || find_interest(set, fd)))
    return change_interest(set, operation, fd, event);
  if (is_pipe) AHEAD_PASS(make_pipe_real(fd));
  // libuv removes each descriptor that it closes, whether or not it has added it.
  std::atomic<uint64_t>* const numbers =
      set && fd >= 0 ? &descriptor(epoll).shared->given_memberships : nullptr;
  if (numbers && operation == EPOLL_CTL_DEL && !(*numbers & number_bit(fd)) &&
      !descriptor(fd).is_ours())
    return sys(SYS_epoll_ctl, epoll, operation, fd, event);
  if (numbers) *numbers |= number_bit(fd);
  // The kernel's set would hear nothing of bytes that pass through the job's memory.
  limit_socket(fd, TcpSocket::Freedom::read_ahead);
  if (operation != EPOLL_CTL_DEL && (is_fed_by_outsiders(fd) || is_epoll_set(fd)))
    note_outside_member(epoll);
  return pass(
      syscall_args(SYS_epoll_ctl, epoll, operation, descriptor(fd).is_ours() ? -1 : fd, event), "",
      "epoll");
}

long sys_epoll_pwait2(int epoll, epoll_event* events, int count, const timespec* timeout,
                      const uint64_t* mask) {
  if (count <= 0) return -EINVAL;
  if ((timeout && !readable(timeout)) || (mask && !readable(mask)) || !writable(events, count))
    return -EFAULT;
  timespec left = timeout ? *timeout : timespec{};
  for (;;) {
    const bool last_look = timeout && has_passed(&left);
    const long got =
        look_once(epoll, {events, static_cast<size_t>(count)}, timeout ? &left : nullptr, mask);
    // Starting over would also start the timeout over.
    if (got == kRestart && thread().in_use.has_moved && !thread().interrupted &&
        !thread().stall.has_yielded) {
      epoll = follow_descriptor(epoll);
      continue;
    }
    if (got != 0 || last_look) return got;
  }
}

long sys_epoll_pwait(int epoll, epoll_event* events, int count, int milliseconds,
                     const uint64_t* mask) {
  const auto timeout = from_milliseconds(milliseconds);
  return sys_epoll_pwait2(epoll, events, count, timeout ? &*timeout : nullptr, mask);
}

long sys_epoll_wait(int epoll, epoll_event* events, int count, int milliseconds) {
  return sys_epoll_pwait(epoll, events, count, milliseconds, nullptr);
}

long keep_in_epoll(int fd) {
  if (!descriptor(fd).in_epoll || !descriptor(fd).shared) return 0;
  const Description* end = descriptor(fd).shared;
  const std::span all(program().descriptors, program().descriptor_end);
  // Of one that has turned real, a duplicate may have been sent anywhere.
  if (own_pipe(fd) && end->holders < 2 && std::ranges::count(all, end, &Descriptor::shared) < 2)
    return 0;
  for (const Descriptor& set : all) {
    // A vfork child that tidies its descriptors, as in `go build`, will not wait on the set.
    if (set.epoll_set && !program().borrows_memory && find_interest(set.epoll_set, fd))
      AHEAD_PASS(hand_over_epoll(static_cast<int>(&set - all.data())));
  }
  return 0;
}

long hand_over_epoll(int fd) {
  const uint32_t set = descriptor(fd).epoll_set;
  if (set == 0) return 0;
  AHEAD_PASS(wait_until_committed("epoll"));
  // If another process has done it, it may since have removed those that it gave the kernel.
  const bool second = std::atomic_ref(descriptor(fd).shared->handed_over).exchange(true);
  notice_real_pipes();
  for (size_t i = interests().size(); i-- > 0;) {
    Interest& interest = interests()[i];
    if (interest.set != set || !descriptor(interest.fd).in_epoll) continue;
    const Description* member = descriptor(interest.fd).shared;
    if (second && member && member->given_memberships & membership_bit(fd, interest.fd)) {
      drop(interest);
    } else {
      retry_on_restart([&] { return make_pipe_real(interest.fd); });
    }
  }
  AHEAD_PASS(retry_on_restart([&] { return tidy(fd); }));
  for (Descriptor& same : std::span(program().descriptors, program().descriptor_end)) {
    if (same.epoll_set == set) same.epoll_set = 0;
  }
  return 0;
}

}  // namespace ahead::run

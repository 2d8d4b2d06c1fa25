#include "run/runtime/syscalls/poll.h"

#include "run/runtime/checkpoint/usage.h"
#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/shared_signals.h"
#include "run/runtime/kernel/signals.h"
#include "run/runtime/syscalls/early_input.h"
#include "run/runtime/syscalls/epoll.h"
#include "run/runtime/syscalls/own_connections.h"
#include "run/runtime/syscalls/pass.h"
#include "run/runtime/syscalls/pipes.h"
#include "run/runtime/syscalls/signals.h"
#include "run/runtime/vfs/local.h"
#include "run/runtime/vfs/streams.h"

namespace ahead::run {
namespace {

using Kind = Descriptor::Kind;

// Half of the scratch room is for select's own array.
constexpr size_t kMostPolled = Thread::kScratchBytes / sizeof(pollfd) / 2;

constexpr Time kLookForShownOutput = 4 * kMillisecond;

// After a rollback there is none.
void stop_polling() REQUIRES_JOB_LOCK {
  for (Poller& poller : job().pollers) {
    if (poller.process != &process() || poller.thread.thread != thread().real_tid) continue;
    job().pollers.remove(poller);
    return job().heap.destroy(poller);
  }
}

// "Not ready" is an answer too, once the call returns it. One who goes to sleep has learned
// nothing.
bool observe_what_is_missing(const pollfd& polled) REQUIRES_JOB_LOCK {
  Pipe* incoming = own_pipe(polled.fd);
  if (!incoming) return true;
  const auto lacks = [&](int events) {
    return polled.events & events && !(polled.revents & events);
  };
  return (!lacks(POLLIN | POLLRDNORM) || incoming->observe_emptiness(actor())) &&
         (!lacks(POLLOUT | POLLWRNORM) || incoming->outgoing().observe_fullness(actor()));
}

// Returns how many pipes are ready. If none is, and we `will_sleep`, asks to be woken.
// A lone pipe counts as empty for as long as it is `kept` for another reader.
long check_pipes(std::span<pollfd> fds, PipeEdge* edges, bool will_sleep, Time& kept) {
  return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    long ready = 0;
    uint64_t watched = 0;
    for (pollfd& polled : fds) {
      if (polled.fd < 0 || polled.fd >= program().descriptor_end) continue;
      const Descriptor& end = program().descriptors[polled.fd];
      if (end.kind != Kind::pipe) continue;
      Pipe &incoming = *end.shared->pipe, &outgoing = incoming.outgoing();
      PipeEdge* edge = edges ? &edges[&polled - fds.data()] : nullptr;
      if (edge && !edge->matters) edge = nullptr;
      const bool only_reads = edge && end.may_read() && !(polled.events & (POLLOUT | POLLWRNORM));
      const uint64_t changes =
          incoming.kind == Pipe::Kind::process ? 1
          : only_reads
              ? incoming.arrivals()
              : (end.may_read() && polled.events & (POLLIN | POLLRDNORM) ? incoming.changes : 0) +
                    outgoing.changes_of_room;
      if (will_sleep && fds.size() == 1 && polled.events == POLLIN)
        kept = incoming.kept_from(actor());
      const bool is_quiet = kept > 0 || (edge && edge->reported == changes);
      const long events = is_quiet ? 0 : pipe_events(polled.fd, polled.events);
      AHEAD_PASS(events);
      // If a write that it has counted were undone and made again, it would miss that edge.
      if (events && only_reads && !incoming.observe_contents(actor(), incoming.unread()))
        return need_checkpoint();
      if (edge) edge->now = changes;
      polled.revents = static_cast<short>(events);
      ready += events != 0;
      incoming.polled = outgoing.polled = true;
      watched |= incoming.bit() | outgoing.bit();
    }
    if (ready > 0 || !will_sleep) {
      for (const pollfd& polled : fds) {
        if (!observe_what_is_missing(polled)) return need_checkpoint();
      }
      return ready;
    }
    Poller& poller = job().heap.make<Poller>();
    poller = {
        .process = &process(), .thread = {program().real_pid, thread().real_tid}, .pipes = watched};
    job().pollers.push(poller);
    return 0;
  });
}

// For at most `longest`, unless that is 0. Takes the time that it has slept off `timeout`.
long sleep_on(std::span<pollfd> fds, timespec* timeout, Time longest, const uint64_t* mask) {
  timespec slice = to_span(longest);
  const bool sliced =
      longest && (!timeout || timeout->tv_sec > slice.tv_sec || to_time(*timeout) > longest);
  uint64_t real_mask;
  thread().shared_signals.is_polling = true;
  const long result = sleep_with_mask(
      syscall_args(SYS_ppoll, fds.data(), fds.size(), sliced ? &slice : timeout, &real_mask, 8),
      real_mask, mask);
  thread().shared_signals.is_polling = false;
  if (sliced && timeout) *timeout = shortened(*timeout, longest - to_time(slice));
  return result;
}

long poll_now(std::span<pollfd> fds) {
  const ShownSignals shown;
  return sys(SYS_poll, fds.data(), fds.size(), 0);
}

// Only the kernel tells of each outsider's connection as an edge.
bool must_turn_real(int fd, const PipeEdge* edge) {
  if (own_pipe(fd)->nature != Pipe::Nature::ours) return true;
  if (!edge || !edge->matters || !is_own_listener(fd)) return false;
  const JobLock lock;
  return has_outside_connection(fd);
}

// An outsider's connection to one of the job's listeners ends the sleep too, but it is for
// check_pipes() to tell of it.
long sleep_beside_listeners(std::span<pollfd> fds, std::span<pollfd> theirs, timespec* timeout,
                            Time longest, const uint64_t* mask) {
  // Another thread may close one meanwhile. Nothing is ready, so `revents` is free for this mark.
  constexpr short kListens = -1;
  for (size_t i = 0; i < fds.size(); i++) {
    if (is_own_listener(fds[i].fd) && fds[i].events & (POLLIN | POLLRDNORM))
      theirs[i] = {.fd = fds[i].fd, .events = POLLIN}, fds[i].revents = kListens;
  }
  long result = sleep_on(theirs, timeout, longest, mask);
  for (size_t i = 0; i < fds.size(); i++) {
    if (std::exchange(fds[i].revents, 0) != kListens) continue;
    result -= result > 0 && theirs[i].revents != 0;
    theirs[i] = {.fd = -1};
  }
  return result;
}

// The signalfd may also be a member of an epoll set.
bool may_have_polled_child_signal() {
  if (process().child_news_count == 0 || !(program_mask() & bit_of(SIGCHLD))) return false;
  return std::ranges::any_of(
      std::span(program().descriptors, program().descriptor_end), [](const Descriptor& one) {
        return one.reads_signals &&
               (one.own.offset & bit_of(SIGCHLD) || job().has_changed_signalfd);
      });
}

}  // namespace

long poll_once(std::span<pollfd> fds, timespec* timeout, const uint64_t* mask, PipeEdge* edges) {
  const std::span<pollfd> theirs = scratch<pollfd>(fds.size());
  long ready = 0;
  bool any_pipe = false, any_listener = false, any_theirs = false;
  bool must_order = false, times_answer = false;
  // A server of the job's goes on serving it while output is held. Only its timeout stands still.
  bool stops_clock = false;
  for (size_t i = 0; i < fds.size(); i++) {
    const Kind kind = descriptor(fds[i].fd).kind;
    if (kind == Kind::pipe && must_turn_real(fds[i].fd, edges ? &edges[i] : nullptr)) {
      AHEAD_PASS(make_pipe_real(fds[i].fd));
      return has_passed(timeout) ? kRestart : 0;  // or the call would say that nothing is ready
    }
    const bool is_ready = kind == Kind::share || descriptor(fds[i].fd).is_stand_in;
    const bool ours = kind == Kind::pipe || is_ready;
    theirs[i] = {.fd = ours ? -1 : fds[i].fd, .events = fds[i].events};
    fds[i].revents = is_ready ? fds[i].events & (POLLIN | POLLOUT | POLLRDNORM | POLLWRNORM) : 0;
    ready += fds[i].revents != 0;
    any_pipe |= kind == Kind::pipe;
    any_theirs |= theirs[i].fd >= 0;
    if (kind == Kind::inherited && fds[i].events & (POLLOUT | POLLWRNORM))
      AHEAD_PASS(await_true_room(fds[i].fd, descriptor(fds[i].fd)));
    const bool wants_input = fds[i].events & (POLLIN | POLLRDNORM | POLLPRI | POLLRDHUP);
    const bool is_listener = is_own_listener(fds[i].fd);
    any_listener |= is_listener;
    const long has_input = !(fds[i].events & (POLLIN | POLLRDNORM)) ? 0
                           : is_listener ? has_queued_connection(fds[i].fd)
                                         : await_early_input(fds[i].fd);
    AHEAD_PASS(has_input);
    const bool is_timed = timeout && !has_passed(timeout) && last_unshown_output();
    if (wants_input && !has_input && (is_timed || (!must_order && has_unseen_steps())) &&
        (edges && i == 0 ? has_outside_members(fds[i].fd) : is_fed_by_outsiders(fds[i].fd)))
      must_order = true, (is_listener ? stops_clock : times_answer) |= is_timed;
  }
  if (times_answer) AHEAD_PASS(await_shown_output());
  // An event loop that serves only the job's own pipes still polls its set, which is the kernel's.
  const bool may_poll_streams =
      any_theirs &&
      (!edges || has_had_kernel_members(fds[0].fd) ||
       std::ranges::any_of(theirs.subspan(1), [](pollfd one) { return one.fd >= 0; }));
  if (may_poll_streams) AHEAD_PASS(await_held_streams());
  if (any_theirs && held_signals()) ready += poll_now(theirs) > 0;
  const bool may_sleep = ready == 0 && !has_passed(timeout);
  Time kept = 0;
  const long pipes = any_pipe ? check_pipes(fds, edges, may_sleep, kept) : 0;
  AHEAD_PASS(pipes);
  ready += pipes;
  // Only an answer needs that, and not a sleep, which each checkpoint of a daemon's interrupts.
  if (must_order && (ready > 0 || !may_sleep)) {
    AHEAD_PASS(order_look_for_news());
    // An outsider may have connected during that wait.
    const long now = any_listener ? check_pipes(fds, edges, false, kept = 0) : pipes;
    AHEAD_PASS(now);
    if (now == 0 && ready == pipes && may_sleep) return 0;
    ready += now - pipes;
  }

  long result = 0;
  if (ready == 0) {
    const Time longest = kept
                             ?: stops_clock ? kLookForShownOutput
                            : any_pipe      ? to_time(kLookAgain)
                                            : 0;
    result = any_listener ? sleep_beside_listeners(fds, theirs, stops_clock ? nullptr : timeout,
                                                   longest, mask)
                          : sleep_on(theirs, timeout, longest, mask);
    if (any_pipe && may_sleep) {
      const JobLock lock;
      stop_polling();
    }
    if (must_order && may_sleep && result > 0) result = order_look_for_news() ?: poll_now(theirs);
    // The call will return, and so say that the pipes are not ready.
    if (any_pipe && result > 0) AHEAD_PASS(check_pipes(fds, edges, false, kept = 0));
  } else if (any_theirs) {
    result = poll_now(theirs);
  }
  AHEAD_PASS(result);
  if (result > 0 && may_have_polled_child_signal() && drop_empty_child_signal())
    result = poll_now(theirs);
  for (size_t i = 0; i < fds.size() && result > 0; i++) fds[i].revents |= theirs[i].revents;
  return std::ranges::count_if(fds, [](const pollfd& one) { return one.revents != 0; });
}

long sys_ppoll(pollfd* fds, size_t count, timespec* timeout, const uint64_t* mask) {
  if (count > kMostPolled) return -EINVAL;
  if (!writable(fds, count) || (timeout && !readable(timeout)) || (mask && !readable(mask)))
    return -EFAULT;
  for (const pollfd& polled : std::span(fds, count)) AHEAD_PASS(hand_over_epoll(polled.fd));
  for (;;) {
    const bool last_look = has_passed(timeout);
    const long ready = poll_once({fds, count}, timeout, mask);
    if (ready != 0 || last_look) return ready;
  }
}

long sys_poll(pollfd* fds, size_t count, int milliseconds) {
  auto timeout = from_milliseconds(milliseconds);
  return sys_ppoll(fds, count, timeout ? &*timeout : nullptr, nullptr);
}

long sys_pselect6(int count, uint64_t* in, uint64_t* out, uint64_t* urgent, timespec* timeout,
                  const uint64_t** mask) {
  if (count < 0) return -EINVAL;
  const struct {
    uint64_t* bits;
    short asks, answers;
  } sets[] = {{in, POLLIN, POLLIN | POLLHUP | POLLERR},
              {out, POLLOUT, POLLOUT | POLLERR},
              {urgent, POLLPRI, POLLPRI}};
  count = std::min(count, kMaxDescriptors);
  for (const auto& set : sets) {
    if (set.bits && !writable(set.bits, (count + 63) / 64)) return -EFAULT;
  }
  if (mask && !readable(mask)) return -EFAULT;
  pollfd* fds = scratch<pollfd>(2 * kMostPolled).data() + kMostPolled;
  size_t used = 0;
  for (int fd = 0; fd < count; fd++) {
    short events = 0;
    for (const auto& set : sets)
      events |= set.bits && set.bits[fd / 64] >> fd % 64 & 1 ? set.asks : 0;
    if (events) fds[used++] = {.fd = fd, .events = events};
  }
  AHEAD_PASS(sys_ppoll(fds, used, timeout, mask ? *mask : nullptr));
  AHEAD_PASS(await_verdict());
  const std::span polled(fds, used);
  if (std::ranges::any_of(polled, [](const pollfd& one) { return one.revents & POLLNVAL; }))
    return -EBADF;
  long ready = 0;
  for (const auto& set : sets) {
    for (const pollfd& one : polled) {
      if (!(one.events & set.asks)) continue;
      ready += (one.revents & set.answers) != 0;
      if (!(one.revents & set.answers)) set.bits[one.fd / 64] &= ~(uint64_t{1} << one.fd % 64);
    }
  }
  return ready;
}

long sys_select(int count, uint64_t* in, uint64_t* out, uint64_t* urgent, timeval* timeout) {
  if (!timeout) return sys_pselect6(count, in, out, urgent, nullptr, nullptr);
  if (!readable(timeout)) return -EFAULT;
  timespec left{timeout->tv_sec + timeout->tv_usec / 1'000'000,
                timeout->tv_usec % 1'000'000 * 1000};
  const long result = sys_pselect6(count, in, out, urgent, &left, nullptr);
  if (writable(timeout)) *timeout = {left.tv_sec, left.tv_nsec / 1000};
  return result;
}

// These are trapped only so that freezing a thread does not cut its sleep short.
long sys_clock_nanosleep(clockid_t clock, int flags, const timespec* time, timespec* left) {
  if (!readable(time)) return -EFAULT;
  timespec rest = *time;
  // `tail -f` sleeps, and then guesses that its log has not grown. It must not sleep again for
  // that.
  if (!(flags & TIMER_ABSTIME) && !program().is_threaded() &&
      (rest.tv_sec > 0 || rest.tv_nsec >= 100 * kMillisecond)) {
    const JobLock lock;
    actor().expire_checkpoint();
  }
  const long result =
      sleep_in(syscall_args(SYS_clock_nanosleep, real_clock(clock), flags, &rest, &rest));
  if (result == -EINTR && !(flags & TIMER_ABSTIME)) AHEAD_PASS(give_if_wanted(left, rest));
  return result;
}

long sys_nanosleep(const timespec* time, timespec* left) {
  return sys_clock_nanosleep(CLOCK_MONOTONIC, 0, time, left);
}

}  // namespace ahead::run

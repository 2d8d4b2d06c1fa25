// Linked into the server, the daemon and the supervisor: stalls an event loop as it wakes.
#include <poll.h>
#include <sched.h>
#include <sys/epoll.h>

#include "stalls.h"

namespace {

int after_stall(int ready) {
  static ahead::shake::Stalls stalls;
  if (ready > 0) stalls.maybe_stall(8, ::sched_yield);
  return ready;
}

}  // namespace

// NOLINTBEGIN: the linker chooses these names
extern "C" decltype(epoll_wait) __real_epoll_wait;
extern "C" decltype(ppoll) __real_ppoll;

extern "C" int __wrap_epoll_wait(int set, epoll_event* events, int most, int timeout) {
  return after_stall(__real_epoll_wait(set, events, most, timeout));
}

extern "C" int __wrap_ppoll(pollfd* sources, nfds_t count, const timespec* timeout,
                            const sigset_t* mask) {
  return after_stall(__real_ppoll(sources, count, timeout, mask));
}
// NOLINTEND

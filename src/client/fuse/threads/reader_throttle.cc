#include "client/fuse/threads/reader_throttle.h"

#include <poll.h>

#include <algorithm>
#include <cerrno>
#include <thread>
#include <utility>

#include "base/clock.h"

namespace ahead::client::mount {
namespace {

using namespace std::chrono_literals;

constexpr int kMostReading = 2;
// Another's request may wait for two such pauses as a run ends. The run has taken longer than that.
constexpr auto kStandbyPause = 500us;
constexpr uint64_t kLongRun = 256;
// It covers the caller's waking on an idle core of a virtual machine.
constexpr auto kLongestPoll = 100us;
constexpr int kLongestBackoff = 1024;

bool has_request(int device) {
  pollfd wanted{.fd = device, .events = POLLIN};
  return poll(&wanted, 1, 0) > 0;
}

// It does not yield, which on a busy core would give a whole time slice away.
bool has_request_soon(int device) {
  for (const Clock::time_point end = Clock::now() + kLongestPoll; !has_request(device);) {
    if (Clock::now() > end) return false;
  }
  return true;
}

// The kernel sends several at once when it reads ahead, or writes a mapping's pages.
bool is_one_of_many(const fuse_in_header& request) {
  if (request.opcode == FUSE_READ)
    return reinterpret_cast<const fuse_read_in*>(&request + 1)->offset != 0;
  return request.opcode == FUSE_WRITE &&
         (reinterpret_cast<const fuse_write_in*>(&request + 1)->write_flags & FUSE_WRITE_CACHE);
}

}  // namespace

ssize_t ReaderThrottle::read_request(int device, const fuse_in_header& request,
                                     absl::FunctionRef<ssize_t()> read) {
  const Poll poll = !await_turn(device)        ? Poll::not_tried
                    : has_request_soon(device) ? Poll::hit
                                               : Poll::missed;
  const ssize_t length = read();
  const int error = errno;
  leave(length > 0 ? &request : nullptr, poll);
  errno = error;
  return length;
}

bool ReaderThrottle::has_lone_caller() const { return run_ >= kLongRun; }

bool ReaderThrottle::has_enough_readers() const {
  return reading_ >= (has_lone_caller() ? 1 : kMostReading);
}

bool ReaderThrottle::await_turn(int device) {
  MutexLock lock(mutex_);
  while (has_enough_readers()) {
    lock.unlock();
    const bool wanted = has_request(device);
    lock.lock();
    if (wanted || !has_enough_readers()) break;
    if (has_lone_caller() && !has_standby_) {
      stand_by();
      continue;
    }
    resting_++;
    lock.unlock();
    while (sem_wait(&called_) != 0) continue;
    return false;
  }
  reading_++;
  return has_standby_ && has_lone_caller() && unpolled_ == 0;
}

void ReaderThrottle::stand_by() {
  has_standby_ = true;
  for (uint64_t seen = 0; has_lone_caller() && std::exchange(seen, run_) != run_;) {
    const MutexUnlock unlock(mutex_);
    std::this_thread::sleep_for(kStandbyPause);
  }
  has_standby_ = false;
  run_ = 0;
}

void ReaderThrottle::leave(const fuse_in_header* request, Poll poll) {
  MutexLock lock(mutex_);
  // The caller may think for long, or need this very core.
  if (poll == Poll::missed) {
    unpolled_ = backoff_;
    backoff_ = std::min(2 * backoff_ + 1, kLongestBackoff);
  } else if (poll == Poll::hit) {
    backoff_ = backoff_ * 7 / 8;
  } else if (unpolled_ > 0) {
    unpolled_--;
  }
  // The kernel's own requests, such as RELEASE, have no pid.
  if (request && request->pid != 0)
    run_ = std::exchange(caller_, request->pid) == request->pid ? run_ + 1 : 1;
  if (!request || is_one_of_many(*request)) run_ = 0;
  if (--reading_ > 0 || resting_ == 0 || (has_standby_ && has_lone_caller())) return;
  resting_--;
  reading_++;
  lock.unlock();
  sem_post(&called_);
}

}  // namespace ahead::client::mount

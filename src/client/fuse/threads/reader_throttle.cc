#include "client/fuse/threads/reader_throttle.h"

#include <poll.h>
#include <unistd.h>

#include <cerrno>

namespace ahead::client::mount {
namespace {

constexpr int kMostReading = 2;

bool has_request(int device) {
  pollfd wanted{.fd = device, .events = POLLIN};
  return poll(&wanted, 1, 0) > 0;
}

}  // namespace

ssize_t ReaderThrottle::read_request(int device, void* buffer, size_t size) {
  await_turn(device);
  const ssize_t length = read(device, buffer, size);
  const int error = errno;
  leave();
  errno = error;
  return length;
}

void ReaderThrottle::await_turn(int device) {
  MutexLock lock(mutex_);
  if (reading_ >= kMostReading) {
    lock.unlock();
    const bool wanted = has_request(device);
    lock.lock();
    if (!wanted && reading_ >= kMostReading) {
      resting_++;
      lock.unlock();
      while (sem_wait(&called_) != 0) continue;
      return;
    }
  }
  reading_++;
}

void ReaderThrottle::leave() {
  MutexLock lock(mutex_);
  if (--reading_ > 0 || resting_ == 0) return;
  resting_--;
  reading_++;
  lock.unlock();
  sem_post(&called_);
}

}  // namespace ahead::client::mount

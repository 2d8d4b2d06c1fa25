// Linked into the server and the daemon: a few places in the code, which each process draws anew,
// are slow to wake or to go on after an unlock. So background work falls behind everything else.
#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <ctime>
#include <mutex>

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

uint64_t scramble(uint64_t value) {
  constexpr uint64_t kOdd = 0x9e37'79b9'7f4a'7c15;
  value *= kOdd;
  return (value ^ value >> 32) * kOdd >> 24;
}

struct Delays {
  uint64_t one_place_in;
  std::chrono::microseconds longest;
  std::atomic<Clock::time_point> paid_at{};

  // The process may lose six of the longest delays at once, and a quarter of its time in the long
  // run. A budget for each thread would stop a writer, whose calls the mount's threads take in
  // turn.
  void maybe_delay(const void* place, auto before, auto after) {
    static const uint64_t seed = __builtin_ia32_rdtsc();
    if (scramble(reinterpret_cast<uintptr_t>(place) ^ seed) % one_place_in != 0) return;
    const auto now = Clock::now();
    if (paid_at.load() > now + 24 * longest) return;
    const auto delay = longest * static_cast<int>(scramble(__builtin_ia32_rdtsc()) % 100) / 100;
    paid_at = std::max(paid_at.load(), now) + 4 * delay;
    const int error = errno;
    before();
    ::usleep(static_cast<useconds_t>(delay.count()));
    after();
    errno = error;
  }
};

constinit Delays wakings{8, 120ms};
constinit Delays unlocks{30, 10ms};

void nothing() {}

}  // namespace

// NOLINTBEGIN: the linker chooses these names
extern "C" {

decltype(pthread_mutex_unlock) __real_pthread_mutex_unlock;
decltype(pthread_cond_clockwait) __real_pthread_cond_clockwait;
decltype(nanosleep) __real_nanosleep;
void __real__ZNSt18condition_variable4waitERSt11unique_lockISt5mutexE(
    std::condition_variable* condition, std::unique_lock<std::mutex>& lock);

static void wake_late(const void* place, pthread_mutex_t* mutex) {
  wakings.maybe_delay(
      place, [&] { __real_pthread_mutex_unlock(mutex); }, [&] { pthread_mutex_lock(mutex); });
}

int __wrap_pthread_mutex_unlock(pthread_mutex_t* mutex) {
  const int result = __real_pthread_mutex_unlock(mutex);
  unlocks.maybe_delay(__builtin_return_address(0), nothing, nothing);
  return result;
}

int __wrap_pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex,
                                  clockid_t clock, const timespec* deadline) {
  const int result = __real_pthread_cond_clockwait(condition, mutex, clock, deadline);
  wake_late(__builtin_return_address(0), mutex);
  return result;
}

// std::condition_variable::wait
void __wrap__ZNSt18condition_variable4waitERSt11unique_lockISt5mutexE(
    std::condition_variable* condition, std::unique_lock<std::mutex>& lock) {
  __real__ZNSt18condition_variable4waitERSt11unique_lockISt5mutexE(condition, lock);
  wake_late(__builtin_return_address(0), lock.mutex()->native_handle());
}

int __wrap_nanosleep(const timespec* time, timespec* left) {
  const int result = __real_nanosleep(time, left);
  wakings.maybe_delay(__builtin_return_address(0), nothing, nothing);
  return result;
}
}
// NOLINTEND

// A mutex whose users Clang's thread-safety analysis can check, as `./dev lint` has it do:
//
//   Mutex mutex_;
//   std::set<Ino> files_ AHEAD_GUARDED_BY(mutex_);
//   void sweep() AHEAD_REQUIRES(mutex_);
//   changed_.wait(lock, [this]() AHEAD_REQUIRES(mutex_) { return files_.empty(); });
//
// A lambda does not inherit the locks of the function around it. GCC ignores all the marks. A mutex
// that guards no data, and only makes threads take turns, stays a std::mutex.
#pragma once

#include <absl/base/thread_annotations.h>

#include <mutex>

#define AHEAD_GUARDED_BY(mutex) ABSL_GUARDED_BY(mutex)
#define AHEAD_REQUIRES(...) ABSL_EXCLUSIVE_LOCKS_REQUIRED(__VA_ARGS__)
// Abseil's mark does not say that the lock is exclusive, and Clang then never takes it again.
#ifdef __clang__
#define AHEAD_RELEASES(mutex) __attribute__((release_capability(mutex)))
#else
#define AHEAD_RELEASES(mutex)
#endif

namespace ahead::inline base {

class ABSL_LOCKABLE Mutex : public std::mutex {};

// A condition variable takes it as it would any std::unique_lock.
class ABSL_SCOPED_LOCKABLE MutexLock : public std::unique_lock<std::mutex> {
 public:
  explicit MutexLock(Mutex& mutex) ABSL_EXCLUSIVE_LOCK_FUNCTION(mutex) : unique_lock(mutex) {}
  MutexLock(const MutexLock&) = delete;
  ~MutexLock() ABSL_UNLOCK_FUNCTION() {}  // = default would lose the mark

  void lock() ABSL_EXCLUSIVE_LOCK_FUNCTION() { unique_lock::lock(); }
  void unlock() ABSL_UNLOCK_FUNCTION() { unique_lock::unlock(); }
};

// Lets go, for its own lifetime, of a mutex that a caller further up has locked.
class ABSL_SCOPED_LOCKABLE MutexUnlock {
 public:
  explicit MutexUnlock(Mutex& mutex) AHEAD_RELEASES(mutex) : mutex_(mutex) { mutex_.unlock(); }
  MutexUnlock(const MutexUnlock&) = delete;
  ~MutexUnlock() ABSL_UNLOCK_FUNCTION() { mutex_.lock(); }

 private:
  std::mutex& mutex_;
};

}  // namespace ahead::inline base

// When a process may start a command by vfork without a checkpoint.
//
// The child's guesses before its execve go back to the parent's checkpoint, and without one each
// waits a round trip. But a test runner that reads only under leases starts hundreds of commands
// that guess nothing. So after enough of those in a row it takes none. Each time that the job
// guesses again, it takes twice as many.
#pragma once

#include <algorithm>
#include <cstdint>

namespace ahead::run {

// `last_doubt` is the job's Journal::last_dependency.
class QuietSpawns {
 public:
  bool are_enough(uint64_t last_doubt) const { return last_doubt == since_ && count_ >= needed(); }

  void note(uint64_t last_doubt) {
    if (last_doubt == since_) return void(count_++);
    misses_ += count_ >= needed();
    since_ = last_doubt, count_ = 0;
  }

 private:
  // The forks of a Python process for that many cost about a round trip.
  uint64_t needed() const { return uint64_t{16} << std::min(misses_, 16u); }

  uint64_t since_, count_;
  uint32_t misses_;
};

}  // namespace ahead::run

// When to take a checkpoint before it is needed, and how long to keep one.
//
// Process::may_guess() says when one is needed. A fork and the death of its clone cost about 0.4 ms
// for even the smallest process, so what matters is how many there are, and whether anybody waits
// meanwhile. A checkpoint that is taken early may turn out to be one too many.
#pragma once

#include <utility>

#include "base/limits.h"
#include "fs/inode.h"
#include "run/policy/switches.h"

namespace ahead::run {

// A process with threads has them all interrupted for each page that is copied after a fork.
constexpr uint64_t checkpoint_weight(uint64_t bytes, bool has_threads) {
  return has_threads ? 4 * bytes : bytes;
}

// What a process's next checkpoint would cost it. The fork copies its page tables, and then each
// page that it stores to faults and is copied, which is mostly the larger part. A process tends to
// touch as many pages after one checkpoint as after the one before.
struct NextCheckpoint {
  constexpr void update(uint32_t checkpoints_now, uint64_t faults_now, uint64_t bytes) {
    constexpr Time kForkPerMiB = 40 * kMicrosecond, kFault = 3 * kMicrosecond;
    if (faults_now < first_fault) first_fault = 0;  // a rollback has replaced the real process
    if (std::exchange(checkpoints, checkpoints_now) != checkpoints_now)
      faults_before = faults_now - std::exchange(first_fault, faults_now);
    const uint64_t pages =
        std::min(std::max(faults_before, faults_now - first_fault), bytes / kPage);
    cost = static_cast<Time>(bytes / kMiB) * kForkPerMiB + static_cast<Time>(pages) * kFault;
  }

  Time cost = 0;
  uint64_t updated_at = 0;     // by the processor's cycle counter
  uint32_t checkpoints = 0;    // that it had taken then
  uint64_t first_fault = 0;    // its count of faults, soon after the last of those
  uint64_t faults_before = 0;  // between that and the one before
};

// A build server such as Bazel's works on local disk, and reads the share only under leases. Its
// checkpoints then spare it nothing but waits for the supervisor, which are far shorter than a
// fork. Without one, though, its next guess on the share waits a round trip. So it does without
// once the forks since the job last needed the servers have cost as much as that.
class ForksWithoutServers {
 public:
  // `last_sent` is the job's last guess on the share or change to it. `weight` is from
  // checkpoint_weight(). Counts the fork, if there is to be one.
  constexpr bool have_cost_enough(uint64_t last_sent, uint64_t weight, Time round_trip) {
    constexpr Time kTimePerMiB = 100 * kMicrosecond, kLeastRoundTrip = 40 * kMillisecond;
    constexpr Time kLeastDearFork = 10 * kMillisecond;
    if (std::exchange(since_, last_sent) != last_sent) spent_ = 0;
    const Time cost = static_cast<Time>(weight / kMiB) * kTimePerMiB;
    if (cost < kLeastDearFork) return false;
    if (spent_ >= std::max(round_trip, kLeastRoundTrip)) return true;
    return spent_ += cost, false;
  }

 private:
  uint64_t since_ = 0;
  Time spent_ = 0;
};

// Whether it is worth a fork just so that a write to the share can fail at its own call.
constexpr bool is_cheap_to_checkpoint(uint64_t bytes, bool has_threads) {
  return checkpoint_weight(bytes, has_threads) <= kCheapCheckpointBytes;
}

// A shell's child looks at its folder before execve, and would fork on the critical path while its
// parent has nothing to do. A larger parent would be kept too long from its next child.
inline bool parent_makes_checkpoint(Policies policies, bool has_spare_cores, uint64_t bytes) {
  return policies.has(Policy::made_by_parent) && has_spare_cores && bytes <= 16 * kMiB;
}

struct IdleParent {
  bool can_hear_from_child = false;  // on its old checkpoint
  bool has_spare_cores = false;
  uint32_t spawns = 0;  // by vfork, so far
};

// A parent that is about to sleep will need a checkpoint to hear from its children. One that could
// do without mostly goes on to guess or spawn again.
inline bool checkpoints_while_idle(Policies policies, const IdleParent& parent) {
  return policies.has(Policy::while_idle) &&
         (!parent.can_hear_from_child || parent.has_spare_cores || parent.spawns > 2);
}

// A linker that has begun its output maps its inputs, and a fork after that would cost far more.
// `footprint()` takes system calls, so it is asked only if need be.
inline bool checkpoints_before_growing(Policies policies, uint64_t more_bytes, auto footprint) {
  return policies.has(Policy::before_growing) && more_bytes >= kMiB &&
         more_bytes >= 2 * footprint();
}

// How long a process's newest checkpoint may serve. Going back further would redo too much, and the
// clone's pages diverge meanwhile. One that keeps going back keeps its progress in smaller steps.
constexpr Time longest_service(bool is_short_of_room, uint32_t rollbacks) {
  return (is_short_of_room ? 20 * kMillisecond : 2 * kSecond) >> 4 * rollbacks;
}

}  // namespace ahead::run

#include "run/runtime/vfs/early_waits.h"

#include "run/runtime/vfs/local.h"

namespace ahead::run {
namespace {

// A program's score falls by one with each open, and so rises only if over half of its files get
// an fstat. A single one is not enough, since bash makes that for its first `echo` and no other.
constexpr int kScoreOfFstat = 2, kHighestScore = 16;

// Processes race here without a lock, which can cost only a round trip.
void add_to_score(uint8_t opener, int more) {
  std::atomic<int8_t>& score = job().local.fstat_scores[opener - 1];
  score = static_cast<int8_t>(std::clamp(score + more, 0, kHighestScore));
}

}  // namespace

long wait_before_opening(const Target& target, int flags) {
  const bool stamps = !target.present || (flags & O_TRUNC && S_ISREG(target.status.st_mode));
  if (!stamps || is_kernels(target.zone) || is_private(target.zone)) return 0;
  const auto& scores = job().local.fstat_scores;
  const size_t slot = hash_text(process().name) % std::size(scores);
  if (!thread().has_waited_for_times) {
    if (is_committed()) return 0;
    if (scores[slot] > kScoreOfFstat) {
      AHEAD_PASS(wait_until_committed(kTimesOfHeldFile));
      thread().has_waited_for_times = true;
      return kRestart;
    }
  }
  return static_cast<long>(slot + 1);
}

void note_opened(int fd, uint8_t opener) {
  descriptor(fd).opener = opener;
  add_to_score(opener, -1);
}

void note_call_for_times(int fd) {
  if (uint8_t& opener = descriptor(fd).opener; opener != 0)
    add_to_score(std::exchange(opener, 0), kScoreOfFstat);
}

}  // namespace ahead::run

// A file in the job's $TMPDIR that is made and removed within one batch never gets its name. Nobody
// can find it too late, then, so the changes to the share in between need no barrier. A loop that
// has one scratch file at a time would otherwise take a round trip for each.
//
// That a new file will be *fleeting* is a guess, which the supervisor checks before it sends the
// batch. If the file has outlasted it, its maker is rolled back, and makes an ordinary one.
#pragma once

#include <algorithm>

#include "run/state/local_disk.h"

namespace ahead::run {

// Says when a process has such a loop, so that the guess is worth making.
class FleetingHabit {
 public:
  bool expects_another() const { return alive_ == FileId{} && in_a_row_ >= kEnough << misses_; }

  void note_made(FileId file) {
    if (alive_ != FileId{}) in_a_row_ = 0;
    alive_ = file;
  }
  // `turns` are the job's so far. A file that has held nothing up is no reason to guess.
  void note_removed(FileId file, uint64_t turns) {
    if (file != alive_) return;
    alive_ = {};
    in_a_row_ += turns != turns_;
    turns_ = turns;
  }
  void note_hit() { misses_ = 0; }
  void note_miss() { alive_ = {}, in_a_row_ = 0, misses_ = std::min(misses_ + 1, kMostDoublings); }

 private:
  static constexpr uint64_t kEnough = 3;
  static constexpr uint32_t kMostDoublings = 12;

  FileId alive_;
  uint64_t in_a_row_ = 0, turns_ = 0;
  uint32_t misses_ = 0;
};

}  // namespace ahead::run

// Asks the kernel again what a job's logged looks at local disk were told: see run/state/looks.h.
#pragma once

#include <map>
#include <unordered_map>

#include "run/supervisor/batches/blame.h"

namespace ahead::run {

// It points into the log, and so lasts only until one of its anchors is confirmed, or anything is
// rolled back. A turn of a build has some 10,000 looks, and copying those under the job's lock
// would stop every process for milliseconds.
class LookRepeater {
 public:
  // These take the job's lock for a moment.
  // The looks that are anchored at checks of this batch.
  static LookRepeater of_checks(const BatchRange& range);
  // Those of this batch that follow output.
  static LookRepeater of_looks_after_output(const BatchRange& range);

  // Takes the looks between these positions that count on a date. One that follows output is
  // repeated before its batch is sent again, and until then the kernel may lack what it has seen of
  // that output.
  void take_dated(Position after, Position before) REQUIRES_JOB_LOCK;

  // The first look at that anchor which comes out otherwise now, or null.
  const Look* repeat(Position anchor);
  // Blames each anchor that has such a look.
  void blame_changed(Blame& blame);
  // Most looks are at the same few paths, so each is asked about only once, until this is called.
  void forget_answers() { generation_++; }

 private:
  struct Answer {
    Look now;
    uint64_t generation = 0;
  };
  struct Entry {
    const Look* look;
    Answer* answer;
  };

  static LookRepeater of(const BatchRange& range, bool Look::*is_wanted);
  void take(const Look& look);

  std::map<Position, std::vector<Entry>> entries_;
  std::unordered_map<std::string_view, Answer> answers_;
  uint64_t generation_ = 1;
};

}  // namespace ahead::run

// Writes down the changes to the guarded $TMPDIR that a batch overtakes: see wire/local/redo_log.h.
#pragma once

#include "run/supervisor/batches/draft.h"
#include "wire/local/redo_log.h"

namespace ahead::run {

// For the main thread, without the job's lock.
class Redo {
 public:
  explicit Redo(RedoLog* log) : log_(log) { measure_room(); }

  // Whether this batch has to wait, if it changes the share: earlier changes that have not been
  // written down have yet to be made.
  bool awaits_release(const BatchRange& batch) const {
    constexpr Position kFirstBoundary = 1;  // nothing precedes it, so it is never released
    return std::min(unwritten_through_, batch.after->at) >
           std::max(job().journal.released.load(), kFirstBoundary);
  }
  // Before such a batch is sent. `unconfirmed` ends with it. False once the disk has been too full
  // for the log. No change that the job makes from then on is overtaken.
  // Outside effects have been made up to `made`.
  bool write(const BatchRange& unconfirmed, uint64_t batch, VolumeId volume, Position made);
  void measure_room() const;
  void note_confirmed(const BatchRange& range);
  void note_rollback();
  void trim() {
    if (log_) log_->trim(job().journal.released);
  }

 private:
  RedoLog* log_;
  bool has_failed_ = false;
  Position written_through_ = 0, unwritten_through_ = 0;
};

}  // namespace ahead::run

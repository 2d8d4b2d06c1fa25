// Writes down the changes to the guarded $TMPDIR that a batch overtakes: see wire/local/redo_log.h.
#pragma once

#include <functional>

#include "run/supervisor/batches/draft.h"
#include "wire/local/redo_log.h"

namespace ahead::run {

// For the main thread, without the job's lock.
class Redo {
 public:
  // `make_room` frees what it can of the folder's disk, and says whether there was any.
  Redo(RedoLog* log, std::function<bool()> make_room)
      : log_(log), make_room_(std::move(make_room)) {}

  // Whether a batch that changes the share has to wait. Changes that were confirmed without having
  // been written down are the releaser's by now, which is about to make them.
  bool awaits_release() const { return unwritten_through_ > job().journal.released; }
  // Before such a batch is sent. `unconfirmed` ends with it.
  void write(const BatchRange& unconfirmed, uint64_t batch, VolumeId volume);
  void note_confirmed(const BatchRange& range);
  void note_rollback() {
    written_through_ = std::min(written_through_, job().journal.confirmed.load());
  }
  void trim() {
    if (log_) log_->trim(job().journal.released);
  }

 private:
  RedoLog* log_;
  std::function<bool()> make_room_;
  Position written_through_ = 0, unwritten_through_ = 0;
};

}  // namespace ahead::run

// A sequencer's part in a cut: see server/volumes/cutter.h.
#include "server/sequencer/sequencer.h"

namespace ahead::server {

VolumeAtCut Sequencer::pause(PauseId pause) {
  state_.close_entry();  // so that any later write makes an entry of its own
  return {.volume = options_.volume, .error = pause_.begin(pause, last_written())};
}

void Sequencer::release(PauseId pause, const SnapshotsAtCut& snapshots,
                        const std::function<void(VolumeAtCut)>& done) {
  const bool was_kept = pause_.end(pause, last_written());
  VolumeAtCut result{.volume = options_.volume, .error = EAGAIN};
  if (!done) return;
  if (!was_kept) return done(result);

  state_.reset_budget();
  const SnapshotId newest = state_.newest_snapshot();
  result.error = snapshots_.take_at_cut(snapshots);
  if (state_.newest_snapshot() > newest) backdating_.note_tree(root_of(options_.volume));
  if (const VolumeTable* const table = state_.find(volume_table_key()))
    result.table_version = table->version;
  state_.close_entry();
  result.point = lineage_.point_at(last_written()).value_or(LogPoint{});
  // A successor that led during the pause has saved entries that this point lacks.
  const auto confirm = [&log = log_, epoch = options_.epoch, done, result](const ToClient&) {
    log.confirm(epoch, [done, result] { done(result); });
  };
  post_after(last_written(), {confirm, Reply{}});
}

}  // namespace ahead::server

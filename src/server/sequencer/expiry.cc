#include "server/sequencer/expiry.h"

#include <algorithm>

namespace ahead::server {

bool lost_a_guard(StateCache& state, const Caller& caller, const Batch& batch) {
  return std::ranges::any_of(batch.guards, [&](StreamId guard) {
    const StreamRow* const row = state.find(stream_key(guard));
    return !row || row->fenced || row->uid != caller.user.uid;
  });
}

bool has_expired(StateCache& state, const Caller& caller, const Batch& batch,
                 const std::optional<Date>& now) {
  if (!batch.expires || !now) return false;
  const auto& [date, ino, expected] = *batch.expires;
  if (date.volume == now->volume && date.epoch == now->epoch && now->time <= date.time)
    return false;
  const InodeRow* const file = ino == Ino::none ? nullptr : state.find(ino);
  if (!file || !reach_of(caller, state).reaches(*file)) return true;
  const Version version = file->inode.content_version;
  if (caller.streams.at(batch.stream).left == std::pair(ino, version)) return false;
  return version != expected;
}

void note_version_left(Caller::Latest& latest, const Batch& batch, const Verdict& verdict) {
  if (!batch.expires) return;
  for (const Inode& touched : verdict.inodes) {
    if (touched.ino == batch.expires->file) latest.left = {touched.ino, touched.content_version};
  }
}

}  // namespace ahead::server

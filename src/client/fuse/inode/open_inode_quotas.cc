// Which writes must wait for their verdict, because they may not fit in a quota, or on the servers'
// disks.
#include "client/fuse/inode/open_inode.h"
#include "fs/holes.h"

namespace ahead::client::mount {

bool OpenInode::may_lack_room(const Write& write) {
  // Nobody hears the answer to a mapping's page, so its refusal must count as a loss.
  if (write.thread == 0) return false;
  if (share_.client().is_full(ino_)) return true;
  // A colleague can take any amount of room at once. So what is known of it serves only a writer
  // that goes on without a pause, and would hear of a refusal from its next write.
  if (const Share::QuotaNews news = share_.quota_news(ino_); news.has_quota) {
    const std::chrono::nanoseconds pause(2 * share_.client().round_trip() + 10 * kMillisecond);
    if (writes_taken() == 0 || Clock::now() > news.heard_at + pause) return true;
  }
  const std::optional<uint64_t> room = share_.client().room_in(ino_);
  if (!room) return false;
  const Result<Inode> saved = share_.inode(ino_);
  if (!saved) return false;
  const uint64_t end = (write.append ? saved->size : write.offset) + write.data.size();
  if (end <= saved->size && saved->hole_blocks == 0) return false;
  uint64_t needed = std::max(end, saved->size) - saved->size;
  // The whole of a removed file is held against what is left.
  if (saved->links == 0) needed += allocated_bytes(*saved);
  if (const Lock lock(mutex_); saved->hole_blocks > 0) {  // a write may fill a block at either end
    size_t writes = 1 + unsent_.writes.size();
    for (const Parcel& parcel : sent_) writes += parcel.writes.size();
    needed += write.data.size() + writes * 2 * kBlockBytes;
  }
  // The last is what a colleague's mount may have on its way.
  return needed + budget_.spent() + kMaxUnsavedMountBytes > *room;
}

// A shell's `echo >file` takes no notice of an error from close, so EDQUOT or ENOSPC should come
// from the write itself. Returns whether this one must wait for its verdict. It then has a batch to
// itself, since the writes before it have been reported as made.
bool OpenInode::drain_if_short_of_room(const Write& write) {
  if (!may_lack_room(write)) return false;
  Lock lock(mutex_);
  drain(lock);
  lock.unlock();
  return may_lack_room(write);
}

// Its caller's close does not know of it yet. So a killed caller goes only as it would from there.
void OpenInode::await_own_write(PendingCall& request, HandleId through) {
  request.note_unsaved(through);
  std::ignore = request.set_interruptible(Interruptible::if_killed);
  drain();
  request.note_unsaved(std::nullopt);
}

}  // namespace ahead::client::mount

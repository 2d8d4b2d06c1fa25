// Who suffers, and who is told, when an open file's writes are lost; and how they outlast the
// daemon.
#include <algorithm>

#include "client/fuse/open_inode.h"

namespace ahead::client::mount {

// A write whose lock has been lost takes the stream's later ones with it, and its batch's others.
void OpenInode::drain_if_guarded_otherwise(Lock& lock, const Guards& guards) {
  if (guards == guards_) return;
  drain(lock);
  guards_ = guards;
}

void OpenInode::spool(Write& write, const Guards& guards) {
  SpoolReceipt* const receipt = std::exchange(write.receipt, nullptr);
  const bool follows_others =
      std::ranges::any_of(sent_, [](const Parcel& one) { return bool(one.spooled); });
  if (!receipt && !follows_others && !unsent_.spooled) return;
  if (!unsent_.spooled) {
    unsent_.spooled = spool_.make_file(ino_);
    // Otherwise the verdict on the batch before gives it its base.
    if (Inode saved; unsent_.spooled && !follows_others && share_.cache().find_inode(ino_, saved))
      unsent_.spooled->note_base(saved);
  }
  const bool is_under_lock = !guards.empty() || !lock_owners_.empty();
  const SpoolRecord record{
      .kind = receipt ? SpoolRecord::Kind::write : SpoolRecord::Kind::awaited_write,
      .flags = (write.append ? SpoolRecord::kAppends : 0) |
               (write.may_be_append ? SpoolRecord::kAtEnd : 0) |
               (is_under_lock ? SpoolRecord::kUnderLock : 0),
      .number = ++spooled_writes_,
      .offset = write.offset,
      .time = write.time};
  const bool is_kept =
      unsent_.spooled && unsent_.spooled->add(record, receipt ? std::string_view(write.data) : "");
  if (receipt) *receipt = {unsent_.spooled, record.number, !is_kept};
}

void OpenInode::note_loss(const Parcel& parcel) {
  if (parcel.spooled) parcel.spooled->discard();
  for (const auto& barrier : parcel.barriers) barrier->error = loss_error_;
  losers_.insert(parcel.handles.begin(), parcel.handles.end());
  if (!parcel.writes.empty() && !loss_note_) loss_note_ = share_.client().note_lossy_file(ino_);
}

void OpenInode::note_place(Place place) {
  const Lock lock(mutex_);
  place_ = std::move(place);
}

bool OpenInode::may_be_within(Ino moved) {
  if (moved == ino_) return true;
  const Result<Inode> file = share_.inode(ino_);
  if (file && file->links == 0) return false;
  Lock lock(mutex_);
  const Place place = place_;
  lock.unlock();
  if (!file || file->links > 1 || place.folder == Ino::none) return true;
  if (const Result<Inode> named = share_.name(place.folder, place.name);
      !named || named->ino != ino_)
    return true;
  // The cache can be stale enough to hold a cycle.
  Ino at = place.folder;
  for (size_t depth = 0; at != moved && depth < kMaxPath; depth++) {
    if (is_volume_root(at)) return false;
    const Result<Inode> folder = share_.inode(at);
    if (!folder) return true;
    at = folder->parent;
  }
  return true;
}

uint64_t OpenInode::losses(bool only_writes) {
  const Lock lock(mutex_);
  return losses_ - (only_writes ? fenced_losses_ : 0);
}

Status OpenInode::report_loss_since(uint64_t losses, HandleId handle, bool only_writes) {
  const Lock lock(mutex_);
  if (robbed_.contains(handle)) return Error{EIO};
  if (losses == losses_ - (only_writes ? fenced_losses_ : 0) && !losers_.contains(handle))
    return {};
  return Error{loss_error_};
}

}  // namespace ahead::client::mount

// Who suffers, and who is told, when an open file's writes are lost.
#include "client/fuse/open_inode.h"

namespace ahead::client::mount {

// A write whose lock has been lost takes the stream's later ones with it, and its batch's others.
void OpenInode::drain_if_guarded_otherwise(Lock& lock, const Guards& guards) {
  if (guards == guards_) return;
  drain(lock);
  guards_ = guards;
}

void OpenInode::note_loss(const Parcel& parcel) {
  for (const auto& barrier : parcel.barriers) barrier->error = loss_error_;
  losers_.insert(parcel.handles.begin(), parcel.handles.end());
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

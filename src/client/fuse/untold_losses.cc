#include "client/fuse/untold_losses.h"

namespace ahead::client::mount {

bool may_be_within(Share& share, Ino file, const Place& place, Ino moved) {
  if (moved == file) return true;
  const Result<Inode> inode = share.inode(file);
  if (inode && inode->links == 0) return false;
  if (!inode || inode->links > 1 || place.folder == Ino::none) return true;
  if (const Result<Inode> named = share.name(place.folder, place.name);
      !named || named->ino != file)
    return true;
  // The cache can be stale enough to hold a cycle.
  Ino at = place.folder;
  for (size_t depth = 0; at != moved && depth < kMaxPath; depth++) {
    if (is_volume_root(at)) return false;
    const Result<Inode> folder = share.inode(at);
    if (!folder) return true;
    at = folder->parent;
  }
  return true;
}

void UntoldLosses::note_stores(Ino file, Place place, int error) {
  const std::lock_guard lock(mutex_);
  losses_[file] = {error, true, std::move(place)};
}

void UntoldLosses::note_writes(Ino file, int error) {
  const std::lock_guard lock(mutex_);
  losses_.try_emplace(file, Loss{.error = error});
}

void UntoldLosses::forget(Ino file) {
  const std::lock_guard lock(mutex_);
  losses_.erase(file);
}

Status UntoldLosses::find(Ino file, bool replaces) {
  const std::lock_guard lock(mutex_);
  const auto lost = losses_.find(file);
  if (lost == losses_.end() || !(replaces || lost->second.is_of_stores)) return {};
  return Error{lost->second.error};
}

Status UntoldLosses::report(Ino file, bool replaces) {
  Status saved = find(file, replaces);
  if (!saved) forget(file);
  return saved;
}

Status UntoldLosses::report_below(Share& share, Ino folder) {
  std::unique_lock lock(mutex_);
  const auto losses = losses_;
  lock.unlock();
  Status saved;
  for (const auto& [file, loss] : losses) {
    if (!loss.is_of_stores || volume_of(file) != volume_of(folder)) continue;
    if (const Result<Inode> inode = share.inode(file); !inode && inode.error().code == ESTALE)
      continue;
    if (!may_be_within(share, file, loss.place, folder)) continue;
    forget(file);
    saved = Error{loss.error};
  }
  return saved;
}

}  // namespace ahead::client::mount

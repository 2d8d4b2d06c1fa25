// Which version of an open file the kernel's pages show. The kernel drops them when the size or the
// mtime changes, but a colleague's change may keep both, or hide behind a write of our own.
#include <algorithm>

#include "client/fuse/open_inode.h"

namespace ahead::client::mount {

void OpenInode::note_pages_show(Version content, bool only_first) {
  const Lock lock(mutex_);
  if (!paged_version_ || (!only_first && content > *paged_version_)) paged_version_ = content;
}

void OpenInode::note_own_changes(size_t count, Version content) {
  const Lock lock(mutex_);
  if (paged_version_ == content - count) paged_version_ = content;
}

bool OpenInode::may_pages_lack(Version content) {
  const Lock lock(mutex_);
  return paged_version_ && content > *paged_version_;
}

// Each write raises the version by one, so a gap is somebody else's change.
void OpenInode::note_saved(const Parcel& parcel, const Verdict& verdict) {
  const auto saved = std::ranges::find(verdict.inodes, ino_, &Inode::ino);
  if (saved == verdict.inodes.end()) return;
  share_.note_quota(ino_, verdict);
  locked_at_ = std::max(locked_at_, saved->content_version);
  if (paged_version_ == saved->content_version - parcel.writes.size())
    paged_version_ = saved->content_version;
  if (const Parcel& next = sent_.empty() ? unsent_ : sent_.front(); next.spooled)
    next.spooled->note_base(*saved);
}

}  // namespace ahead::client::mount

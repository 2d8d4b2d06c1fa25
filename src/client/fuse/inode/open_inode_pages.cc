// What a saved batch of writes tells of the file.
#include <algorithm>

#include "client/fuse/inode/open_inode.h"

namespace ahead::client::mount {

void OpenInode::note_saved(const Parcel& parcel, const Verdict& verdict) {
  const auto saved = std::ranges::find(verdict.inodes, ino_, &Inode::ino);
  if (saved == verdict.inodes.end()) return;
  share_.note_quota(ino_, verdict);
  locked_at_ = std::max(locked_at_, saved->content_version);
  kernel->note_own_changes(parcel.writes.size(), saved->content_version);
  Version version = saved->content_version - parcel.writes.size();
  for (const Write& write : parcel.writes)
    kernel->seen_pages.note_saved(write.offset, write.data, write.paged, ++version, write.number);
  if (const Parcel& next = sent_.empty() ? unsent_ : sent_.front(); next.spooled)
    next.spooled->note_base(*saved);
}

}  // namespace ahead::client::mount

#include "server/store/access.h"

#include <absl/container/inlined_vector.h>
#include <unistd.h>

#include <algorithm>

namespace ahead::server {

bool Reach::reaches(const InodeRow& row) {
  return at_hand(row.inode) ||
         std::ranges::any_of(row.homes, [this](Home home) { return searches(home.folder); });
}

bool Reach::searches(const InodeRow& folder) {
  return folder.inode.is_folder() && user_.may(X_OK, folder.inode) && reaches(folder);
}

bool Reach::searches(Ino folder) {
  absl::InlinedVector<Ino, 16> passed;
  while (folder == Ino::none || place_of(folder) != folder) {
    const InodeRow* const row = rows_(folder);
    if (!row || !user_.may(X_OK, row->inode)) return false;
    passed.push_back(folder);
    if (at_hand(row->inode)) break;
    folder = row->inode.parent;
  }
  for (; !passed.empty(); passed.pop_back()) place_of(passed.back()) = passed.back();
  return true;
}

bool may_read_content(const Identity& user, const Inode& inode) {
  return inode.is_symlink() || user.owns(inode) || user.may(R_OK, inode) || user.may(X_OK, inode);
}

Inode shown_to(const Identity& user, Inode inode) {
  if (inode.is_file() && !may_read_content(user, inode)) inode.content = kHiddenContent;
  return inode;
}

}  // namespace ahead::server

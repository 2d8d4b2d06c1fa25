#include "tools/transfer/tree.h"

namespace ahead::tools {

Status Tree::insist_on_rights(const TreeEntry& entry) {
  const Result<TreeEntry> now = look_again({&entry, 1}).front();
  AHEAD_TRY(now);
  if (have_same_owner_and_mode(now->inode, entry.inode) && now->lists == entry.lists) return {};
  return replaced(entry.path);
}

}  // namespace ahead::tools

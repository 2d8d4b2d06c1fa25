// The two forms of `ahead restore`. Both first read the whole backup, so a damaged one changes
// nothing, and both return how many names they have made.
#pragma once

#include "tools/backup/backup_chain.h"
#include "tools/backup/restore_marker.h"
#include "tools/control/cluster_folder.h"
#include "tools/control/look_up.h"

namespace ahead::tools {

// Makes the backup's volumes in an empty share by ordinary mutations, or carries on where an
// earlier restore of it stopped. Before any file is back it revokes `revoked`,
// since a cluster that keeps the old authority must not let those users in again.
Result<uint64_t> restore(const Arguments& arguments, BackupChain& backup,
                         const std::vector<Revoke>& revoked);

// Makes what the backup has at --path in a share that may be in use. It appears whole or not at
// all.
Result<uint64_t> restore_path(const Arguments& arguments, BackupChain& backup);

// The mode with which a restore gives a lost volume its root. Its first batch there sets another.
inline constexpr uint32_t kRootAwaitsRestore = S_IFDIR;
inline bool awaits_restore(const Inode& root) {
  return root.mode == kRootAwaitsRestore && root.uid == 0 && root.access_version == 0;
}

// `root` is that of a volume, or of one of its snapshots.
Result<bool> has_unfinished_restore(client::DirectLink& link, Ino root);

}  // namespace ahead::tools

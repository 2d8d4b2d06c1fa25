// Copies a volume into a backup file. See docs/backups.md.
#pragma once

#include "client/link/direct_link.h"
#include "tools/admin/backup_chain.h"

namespace ahead::tools {

// `top` is a snapshot's root. For a full backup it may also be the live one, which is then read as
// it is at one moment. `head` has the members that belong in the first piece.
//
// With a `base`, the backup has every name and inode, but only the chunks that the base's chain
// lacks. Those are all that is fetched, so it need not matter whether the base's snapshot is still
// there, or what has been renamed since.
Status write_backup(client::DirectLink& servers, Ino top, const BackupPiece& head,
                    const BackupChain* base, BackupWriter& writer);

}  // namespace ahead::tools

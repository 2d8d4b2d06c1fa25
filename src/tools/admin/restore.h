#pragma once

#include "client/link/direct_link.h"
#include "tools/admin/backup_chain.h"

namespace ahead::tools {

// Makes the backup's tree in an empty volume by ordinary mutations, or carries on where an earlier
// restore of it stopped. It first reads the whole file, so a damaged one changes nothing. Before
// any file is back it revokes what the backup lists and `also_revoked`, since a cluster that keeps
// the old authority must not let those users in again. Returns how many names the tree has.
Result<uint64_t> restore(BackupChain& backup, const std::vector<Revoke>& also_revoked,
                         client::DirectLink& link);

// Makes what the backup has at `path` in a volume that may be in use, at `to`, which must not
// exist. Both are relative to the volume's root. It appears whole or not at all.
Result<uint64_t> restore_path(BackupChain& backup, const std::string& path, const std::string& to,
                              client::DirectLink& link);

Result<bool> has_unfinished_restore(client::DirectLink& link);

}  // namespace ahead::tools

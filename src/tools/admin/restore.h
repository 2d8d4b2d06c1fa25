#pragma once

#include "client/link/direct_link.h"
#include "tools/admin/backup_file.h"

namespace ahead::tools {

// Makes the backup's tree in an empty share, by ordinary mutations. It first reads the whole file,
// so a damaged one changes nothing. Returns how many names it made.
Result<uint64_t> restore(const BackupReader& backup, client::DirectLink& link);

}  // namespace ahead::tools

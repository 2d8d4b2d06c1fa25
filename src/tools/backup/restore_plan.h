// What a restore settles before it changes any file: which volumes it is to fill, and where.
#pragma once

#include "tools/backup/backup_chain.h"
#include "tools/control/cluster_folder.h"

namespace ahead::tools {

// Whether a repeatable option, such as `--same N`, has that number.
bool names_number(const Arguments& arguments, const std::string& option, uint32_t number);

// The volumes that `arguments` ask for, in the order in which to restore them. One that has been
// renamed since the backup gets its new path, in `backup` too. It fails if it cannot tell whether a
// volume of the share is one of the backup's, and the operator has not said.
Result<std::vector<BackupVolume>> plan_restore(const Arguments& arguments, BackupChain& backup);

// Once every disk has been lost, the table lacks the later groups, though their emptied servers are
// up. This enters them again, if one of `volumes` was on such a group.
Status enter_emptied_groups(const Arguments& arguments, std::span<const BackupVolume> volumes);

}  // namespace ahead::tools

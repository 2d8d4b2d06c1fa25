// A folder of backups, whose names are used again and again. Next Sunday's full backup replaces the
// file on which the whole week's incremental ones build, so a backup that is replaced stays beside
// its successor, as NAME.base-FINGERPRINT, for as long as another one needs it.
#pragma once

#include "tools/admin/backup_file.h"

namespace ahead::tools {

// The backup that was at `path` when it had this fingerprint.
Result<BackupReader> find_on_shelf(const std::string& path, const Hash& fingerprint);

// Where a backup goes when it is replaced: until clear_shelf() finds that nothing needs it, or else
// until the operator removes it.
std::string name_while_needed(const BackupReader& backup);
std::string name_for_good(const BackupReader& backup);

// Lets clear_shelf() know that the backups in the folder of `path` build on those beside `base`.
Status note_dependent(const std::string& base, const std::string& path);

// Removes the replaced backups beside `path` that no other needs any more.
Status clear_shelf(const std::string& path);

}  // namespace ahead::tools

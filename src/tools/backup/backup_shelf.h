// A folder of backups, whose names are used again and again. Next Sunday's full backup replaces the
// file on which the whole week's incremental ones build, so a backup that is replaced stays beside
// its successor, as NAME.base-FINGERPRINT, for as long as another one needs it.
//
// An incremental backup in another folder leaves a note beside its base, `.needed-LABEL-by-ID`,
// which holds that folder's path. USB disks take turns at one mount point, so a path does not say
// which folder is meant: the id does. Only the folder with that id can show that the note may go.
#pragma once

#include "tools/backup/backup_file.h"

namespace ahead::tools {

// The backup that was at `path` when it had this fingerprint.
Result<BackupReader> find_on_shelf(const std::string& path, const Hash& fingerprint);

// Where a backup goes when it is replaced: until clear_shelf() finds that nothing needs it, or else
// until the operator removes it.
std::string name_while_needed(const BackupReader& backup);
std::string name_for_good(const BackupReader& backup);

// Lets clear_shelf() know that a backup in the folder of `path` builds on `base`.
Status note_dependent(const BackupReader& base, const std::string& path);

// Removes the replaced backups beside `path` that no other needs any more.
Status clear_shelf(const std::string& path);

}  // namespace ahead::tools

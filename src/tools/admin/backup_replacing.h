// What becomes of the file whose name a new backup takes.
#pragma once

#include <optional>

#include "tools/admin/backup_file.h"

namespace ahead::tools {

struct Replaced {
  BackupReader file;
  Time moment = 0;
  std::optional<std::string> deleted_volume;  // that it holds, and of which it may be the last copy
};

// `head` is the first piece of the new one.
Result<std::optional<Replaced>> check_what_would_be_replaced(const std::string& path,
                                                             const BackupPiece& head,
                                                             const VolumeTable& table);

// Checks what has been written, gives it its name, and clears away what nothing needs any more.
Status put_in_place(BackupWriter& writer, const std::string& path, Time moment,
                    const std::optional<Replaced>& old);

}  // namespace ahead::tools

// What becomes of the file whose name a new backup takes.
#pragma once

#include <optional>

#include "tools/backup/backup_file.h"

namespace ahead::tools {

struct Replaced {
  // The new backup has had to leave these out.
  void note_lacking(const std::vector<BackupVolume>& lacking);

  BackupReader file;
  Time moment = 0;
  std::vector<BackupVolume> volumes;
  std::optional<std::string> lacking_volume;  // that it holds, and the new one does not
  std::optional<std::string> deleted_volume;  // that it holds, and of which it may be the last copy
};

// The new one is to hold `volumes` of that cluster.
Result<std::optional<Replaced>> check_what_would_be_replaced(
    const std::string& path, ClusterId cluster, const std::vector<VolumeEntry>& volumes,
    const VolumeTable& table);

// Checks what has been written, gives it its name, and clears away what nothing needs any more.
Status put_in_place(BackupWriter& writer, const std::string& path, Time moment,
                    const std::optional<Replaced>& old);

}  // namespace ahead::tools

// Renaming and deleting volumes. docs/internals/volumes.md explains the steps.
#pragma once

#include "tools/admin/volumes.h"

namespace ahead::tools {

// The name that the volume's root has in that folder, or "" if it has none there.
Result<std::string> name_of_volume(client::DirectLink& link, Ino folder, VolumeId volume);

// Fails if a renaming or deletion is under way, of any volume but that one.
Status check_no_name_is_changing(const VolumeTable& table, VolumeId but = VolumeId::root);

// The commands, each of which can be interrupted and run again.
Status rename_volume(const Arguments& arguments);
Status delete_volume(const Arguments& arguments);

}  // namespace ahead::tools

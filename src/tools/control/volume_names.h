// Renaming and deleting volumes. docs/internals/volumes.md explains the steps.
#pragma once

#include "tools/control/volumes.h"

namespace ahead::tools {

// The name that the volume's root has in that folder, or "" if it has none there.
Result<std::string> name_of_volume(client::DirectLink& link, Ino folder, VolumeId volume);

// Fails if a renaming or deletion is under way, of any volume but that one.
Status check_no_name_is_changing(const VolumeTable& table, VolumeId but = VolumeId::root);

// Once the volume above has gone back in time, a path can lead to a volume that the table has
// elsewhere, or calls deleted. This makes the two agree: an undone deletion is taken out of the
// table, a renaming is made again, and any other deleted volume loses its name.
enum class Settled : uint8_t { nothing_to_do, back_in_table, renamed, name_removed };
Result<Settled> settle_path(const Arguments& arguments, client::DirectLink& root,
                            const std::string& path);

// As names_on(), but refuses a path that no volume can have.
Result<std::vector<std::string>> names_of_new_path(const std::string& path);

// The commands, each of which can be interrupted and run again.
Status rename_volume(const Arguments& arguments);
Status delete_volume(const Arguments& arguments);

}  // namespace ahead::tools

// A volume's name is in the volume above it, and every group has a copy of the table. So when the
// volume above goes back to an older disk, a deleted volume has its name again, while the table,
// which the other groups give back, still calls it deleted. Users go by the name, and so must we.
#pragma once

#include "tools/control/volumes.h"

namespace ahead::tools {

// Which deleted volumes to look into. That needs their groups and those above them to be up.
using WhichVolumes = std::function<bool(const VolumeEntry&)>;
WhichVolumes deleted_at_or_below(const std::string& path);

// Makes ordinary entries of those that have a name and have not been sealed. One whose path a later
// volume has is listed as PATH.found-NUMBER, or stays deleted if it is empty.
Status note_undone_deletions(const Arguments& arguments, client::DirectLink& root,
                             VolumeTable& table, const WhichVolumes& which);

// The same in the true table. It pins the folders above them again.
Status save_undone_deletions(const Arguments& arguments, client::DirectLink& root,
                             const WhichVolumes& which);

// The same for `ahead volume list`, with advice on standard error.
Status list_undone_deletions(const Arguments& arguments, VolumeSurvey& survey);

// The volume to whose root that path leads, whatever the table says. Its own group may be down.
Result<std::optional<VolumeId>> volume_named(client::DirectLink& root,
                                             std::span<const std::string> names);

// The entry that a deleted volume would have by its name. ENOENT if it has none.
Result<VolumeEntry> entry_by_name(client::DirectLink& root, const VolumeTable& table,
                                  VolumeEntry deleted);

}  // namespace ahead::tools

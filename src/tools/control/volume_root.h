#pragma once

#include "base/config/command_line.h"
#include "fs/inode.h"
#include "tools/control/volumes.h"

namespace ahead::tools {

// The root that the options of `ahead volume create` describe, without its number or parent.
Result<Inode> new_root(const Arguments& arguments);
// A root keeps none of the rights of the empty folder that it replaces, if there is one.
Status check_nothing_opens(const Arguments& arguments, const Inode& replaced);

// As reach_as_administrator(), for a question that can do without an answer.
Result<std::unique_ptr<client::DirectLink>> reach_within_seconds(const Arguments& arguments,
                                                                 VolumeId volume);

// Group 1 makes an empty root when it has lost its disks, and a name there would bar its restore.
// So a root that nothing has changed is lost, if the table has volumes that had names in another.
bool is_root_lost(const Arguments& arguments, client::DirectLink& root, const VolumeTable& table);
inline constexpr char kRootIsLost[] =
    "the root volume has been lost, and must come first: restore the whole share, or `--volume /`";
void note_lost_root(const Arguments& arguments, VolumeSurvey& survey);
bool had_a_name(const VolumeEntry& volume);

}  // namespace ahead::tools

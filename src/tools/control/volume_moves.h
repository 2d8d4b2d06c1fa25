// Which group a volume goes to, and the commands that move it. Each can be interrupted and run
// again.
#pragma once

#include "tools/control/volumes.h"

namespace ahead::tools {

// The one that the parameter of that name gives.
Result<GroupId> group_in(const VolumeTable& table, const Arguments& arguments,
                         const std::string& name);
// The first of those with the fewest volumes, or 0 if there is none but `shunned`.
GroupId emptiest_group(const VolumeTable& table, GroupId shunned = 0);

Status move_volume(const Arguments& arguments);
Status drain_group(const Arguments& arguments);

}  // namespace ahead::tools

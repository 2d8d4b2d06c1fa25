// Volumes that the standby leaves out, and that a promotion makes again, empty.
#pragma once

#include "tools/control/standby.h"

namespace ahead::tools {

// These two are for the volume at PATH. The first notes its root's owner and mode, its quotas and
// its schedules.
Status exclude_from_standby(const Arguments& arguments);
Status include_in_standby(const Arguments& arguments);
Status check_is_not_scratch(const Arguments& arguments, VolumeId volume);

// On a site that has been promoted. It is safe to repeat.
Status make_scratch_volumes_again(const Arguments& arguments);

}  // namespace ahead::tools

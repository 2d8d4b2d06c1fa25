// `ahead standby drill`: see server/volumes/standby/drill.h.
#pragma once

#include "tools/control/standby.h"

namespace ahead::tools {

// Makes COPY, a cluster's folder with a new authority, and has one server of each of the standby's
// groups start the copy at --port. Returns the time before which it has all that was saved.
Result<Time> start_drill(const Arguments& arguments);
Status stop_drill(const Arguments& arguments);

}  // namespace ahead::tools

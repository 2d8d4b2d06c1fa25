#pragma once

#include "base/config/command_line.h"

namespace ahead::tools::lab {

// `ahead-lab load`.
Command load_command();

}  // namespace ahead::tools::lab

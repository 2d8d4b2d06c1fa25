#pragma once

#include "config/command_line.h"

namespace ahead::lab {

// `ahead-lab load`.
Command load_command();

}  // namespace ahead::lab

#pragma once

#include "base/config/command_line.h"

namespace ahead::tools::lab {

// Those that build a lab, break its parts and take it down.
std::vector<Command> lab_commands();

}  // namespace ahead::tools::lab

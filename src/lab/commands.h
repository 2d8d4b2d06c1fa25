#pragma once

#include "config/command_line.h"

namespace ahead::lab {

// Those that build a lab, break its parts and take it down.
std::vector<Command> lab_commands();

}  // namespace ahead::lab

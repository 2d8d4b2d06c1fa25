#pragma once

#include "base/config/command_line.h"

namespace ahead::inline base {

// `manual` and `completion`, which describe the program as it is when they run.
std::vector<Command> manual_commands(const CommandLine& program);

}  // namespace ahead::inline base

#pragma once

#include "run/runtime/loader/load.h"

namespace ahead::run {

// In the job's first process: installs the filter, learns what was inherited, and runs the command.
[[noreturn]] void start_first_program(const InitialStack& stack);

}  // namespace ahead::run

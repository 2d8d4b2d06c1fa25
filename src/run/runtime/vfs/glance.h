// The commonest look-up, which the threads of a process make side by side: a path of plain names,
// of which the job has changed nothing.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// Needs no lock. Empty unless the call is such a stat.
std::optional<long> glance(const Words& call);

}  // namespace ahead::run

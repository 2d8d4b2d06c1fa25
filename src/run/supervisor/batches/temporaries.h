#pragma once

#include <unordered_set>

#include "run/supervisor/batches/draft.h"

namespace ahead::run {

// The files whose bytes nobody can ever read again, and which so need not be sent: the stretch
// makes them and removes them, and sees the end of every process that could have them open.
// `claims` are all of the stretch's.
std::unordered_set<Ino> dead_temporaries(const Stretch& stretch, const std::vector<Claim>& claims);

}  // namespace ahead::run

#pragma once

#include <unordered_set>

#include "run/supervisor/batches/draft.h"

namespace ahead::run {

// The files whose bytes nobody can ever read again, and which so need not be sent: the range
// makes them and removes them, and sees the end of every process that could have them open.
// `all_steps` are the range's.
std::unordered_set<Ino> dead_temporaries(const BatchRange& range,
                                         const std::vector<JournalStep>& all_steps);

}  // namespace ahead::run

#pragma once

#include "cache/view.h"
#include "supervisor/batches/draft.h"

namespace ahead {

// What the batch must wait for. A small file that it empties and fills with the same bytes again,
// as a compiler does with its list of headers, loses nothing.
Gate gate_of(const Stretch& stretch, const CacheView& cache);

}  // namespace ahead

#pragma once

#include "run/supervisor/batches/draft.h"
#include "wire/local/cache_view.h"

namespace ahead::run {

// What the batch must wait for. A small file that it empties and fills with the same bytes again,
// as a compiler does with its list of headers, loses nothing.
Gate gate_of(const BatchRange& range, const CacheView& cache);

}  // namespace ahead::run

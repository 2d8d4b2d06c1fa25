#pragma once

#include "server/store/store.h"

namespace ahead::server {

// Reads every chunk that is in a pack, at this rate, and checks it against its hash. See
// Store::inspect() for what becomes of a damaged one. It holds no snapshot, so it may take days,
// and sweeps may run meanwhile. Returns how many bytes it has checked, or ECANCELED once `stop` is
// set.
// Unless `only` is empty, it keeps to those packs.
Result<uint64_t> scrub(Store& store, double bytes_per_second, const std::atomic<bool>& stop,
                       const std::set<PackId>& only = {});

}  // namespace ahead::server

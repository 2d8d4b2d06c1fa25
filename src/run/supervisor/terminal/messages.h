// What the supervisor and the copier tell each other, over a socket that keeps boundaries.
#pragma once

#include <cstdint>

namespace ahead::run {

// Confirmed output, whose bytes follow. There is no more up to that position in the journal.
struct ToCopier {
  uint64_t at;
  uint64_t adds_returns;  // the terminal had ONLCR when it was written
};

struct FromCopier {
  bool operator==(const FromCopier&) const = default;

  uint64_t placed = 0;   // the last ToCopier::at
  uint64_t drained = 0;  // the highest tcdrain before which the screen has taken everything
};

}  // namespace ahead::run

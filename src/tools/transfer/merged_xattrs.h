// Which extended attributes a copy gets, of its source's and its own.
#pragma once

#include <utility>

#include "wire/protocol/xattrs.h"

namespace ahead::tools {

// Those of `old` whose names `wanted` has too.
Xattrs those_in(const Xattrs& wanted, Xattrs old);

// What only `old` has is kept. Also says whether one of its values has been replaced.
std::pair<Xattrs, bool> lay_over(const Xattrs& wanted, Xattrs old);

}  // namespace ahead::tools

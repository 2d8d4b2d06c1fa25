#pragma once

#include <cstdint>

#include "base/limits.h"

namespace ahead::run {

// The addresses of the mappings that the runtime lists: see mm/table.h.
// Between the runtime and the lowest program, where the sanitizers expect a program's memory.
inline constexpr uintptr_t kArena = 0x5520'0000'0000, kArenaBytes = 128 * kGiB;

}  // namespace ahead::run

#pragma once

#include <cstdint>

#include "base/limits.h"

namespace ahead::run {

// The addresses of the mappings that the runtime lists: see mm/table.h.
// Between the runtime and the lowest program, where the sanitizers expect a program's memory.
inline constexpr uintptr_t kArena = 0x5520'0000'0000, kArenaBytes = 128 * kGiB;
// For the few that would crowd that, such as an LMDB map of a terabyte. It lies above the programs
// and AddressSanitizer's heap. Only a process that uses it has a filter for it.
inline constexpr uintptr_t kWideArena = 0x6800'0000'0000, kWideArenaBytes = 8192 * kGiB;

}  // namespace ahead::run

// How ahead-runtime is started as the witness of supervisor/start/group_witness.h.
#pragma once

#include <cstdint>

namespace ahead::run {

inline constexpr char kWitnessName[] = "group-witness";
inline constexpr char kWitnessOption[] = "--witness";
// In a question about a signal that the asker has not taken yet.
inline constexpr uint32_t kAnySender = ~0U;

}  // namespace ahead::run

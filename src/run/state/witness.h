// How ahead-runtime is started as the witness of supervisor/start/group_witness.h.
#pragma once

namespace ahead::run {

inline constexpr char kWitnessName[] = "group-witness";
inline constexpr char kWitnessOption[] = "--witness";

}  // namespace ahead::run

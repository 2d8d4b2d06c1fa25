#pragma once

#include "fs/free_space.h"
#include "wire/protocol/requests.h"

namespace ahead::inline wire {

inline SpaceFigure figure_of(const Space& space) { return {space.total_bytes, space.free_bytes}; }

// Fills in a struct statfs or statvfs.
void describe_space(const Space& space, auto& report) { figure_of(space).describe(report); }

}  // namespace ahead::inline wire

#pragma once

#include "wire/protocol/requests.h"

namespace ahead::inline wire {

// Fills in a struct statfs or statvfs.
void describe_space(const Space& space, auto& report) {
  constexpr uint64_t kUnit = 4 * kKiB;
  report.f_bsize = report.f_frsize = kUnit;
  // Only the disks limit the number of files.
  report.f_blocks = report.f_files = space.total_bytes / kUnit;
  report.f_bfree = report.f_bavail = report.f_ffree = space.free_bytes / kUnit;
}

}  // namespace ahead::inline wire

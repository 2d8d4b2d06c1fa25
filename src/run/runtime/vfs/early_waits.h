// When to wait before a public local file is created or emptied, rather than hold that change.
//
// stdio and Python call fstat on each file that they open, and that waits until the kernel has
// stamped the file: see await_real_times(). Holding the open then gains nothing, and costs more
// round trips. The supervisor has to close the file in its turn, so the rename after the close is
// held too, and the stat after the rename waits again. A process that waits first has the kernel do
// all of that. So the job learns which programs call fstat after most such opens, and those wait
// first. Either way is exact.
#pragma once

#include "run/runtime/vfs/path.h"

namespace ahead::run {

inline constexpr const char* kTimesOfHeldFile = "the times of a local file with held changes";

// The steps of the next. The first gives kRestart if it has waited, and otherwise the value for
// Descriptor::opener, which is 0 if there was no choice to make.
long wait_before_opening(const Target& target, int flags);
void note_opened(int fd, uint8_t opener);

// `open()` returns a descriptor for the target.
long open_with_early_wait(const Target& target, int flags, auto open) {
  const long opener = wait_before_opening(target, flags);
  AHEAD_PASS(opener);
  const long fd = open();
  if (fd >= 0 && opener != 0) note_opened(static_cast<int>(fd), static_cast<uint8_t>(opener));
  return fd;
}

// For each call that asks for a local file's times. `fd` is -1 if it goes by a path.
void note_call_for_times(int fd);

}  // namespace ahead::run

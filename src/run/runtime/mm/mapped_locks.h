// A mapping keeps its open file description, and so its flock, when the last descriptor is closed.
// munmap is not trapped, so such a mapping gets an address that is not used again, and each call
// begins by looking whether it is still there.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

inline bool owns_locks(const Descriptor& file) {
  return file.shared && file.shared->locked != Ino::none;
}

void note_mapped_lock(char* address, size_t length, Description& owner);
void end_unmapped_locks();
// Before execve is through.
void release_mapped_locks() REQUIRES_JOB_LOCK;

}  // namespace ahead::run

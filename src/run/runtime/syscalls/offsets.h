#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// The offset, with where the last append ended in place of Description::kAtEnd.
long current_offset(int fd, uint64_t& offset);
// Before a write that goes to the offset, or moves it.
long prepare_offset_for_write(int fd);

long sys_lseek(int fd, int64_t offset, int whence);

}  // namespace ahead::run

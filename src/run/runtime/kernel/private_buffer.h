#pragma once

#include <sys/mman.h>

#include "run/state/sys.h"

namespace ahead::run {

// Zeroed memory of the process's own, for bytes that are too many for the runtime's stack.
class PrivateBuffer {
 public:
  explicit PrivateBuffer(size_t size)
      : size_(size),
        start_(sys(SYS_mmap, 0, size, PROT_READ | PROT_WRITE,
                   MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0)) {}
  PrivateBuffer(const PrivateBuffer&) = delete;
  ~PrivateBuffer() {
    if (start_ >= 0) sys(SYS_munmap, start_, size_);
  }

  // Null if there is no room.
  char* data() const { return start_ < 0 ? nullptr : reinterpret_cast<char*>(start_); }

 private:
  const size_t size_;
  const long start_;
};

}  // namespace ahead::run

#pragma once

#include <dirent.h>

#include "run/runtime/kernel/descriptor.h"

namespace ahead::run {

// Lists a folder of the kernel's own, such as /proc/self/fd. One that cannot be opened is empty.
class FolderReader {
 public:
  explicit FolderReader(const char* path)
      : folder_(sys(SYS_open, path, O_RDONLY | O_DIRECTORY | O_CLOEXEC)) {}

  int fd() const { return static_cast<int>(folder_.get()); }

  // The next name, which may be "." or "..". Null at the end.
  const char* next() {
    if (at_ >= filled_) {
      filled_ = sys(SYS_getdents64, fd(), buffer_, sizeof buffer_);
      at_ = 0;
    }
    if (filled_ <= 0) return nullptr;
    const auto* entry = reinterpret_cast<const dirent64*>(buffer_ + at_);
    at_ += entry->d_reclen;
    return entry->d_name;
  }

 private:
  OwnedFd folder_;
  long at_ = 0, filled_ = 0;
  alignas(dirent64) char buffer_[4096];
};

}  // namespace ahead::run

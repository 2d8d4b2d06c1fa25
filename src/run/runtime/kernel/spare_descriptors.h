// Descriptors that the runtime opens for its own ends, such as a segment of the cache for a read.
// Linux needs no free number for such a call, so the program must not get EMFILE from it. When the
// program has taken every number, the runtime borrows those at which it keeps segments open.
//
// They lie above a low limit on open files, which is then raised for a moment. So the kernel's hard
// limit never goes below them, and a lower one is kept in the process's KeptLimits.
#pragma once

#include <sys/resource.h>

#include "run/runtime/kernel/descriptor.h"

namespace ahead::run {

// While it lives, the soft limit is the hard one.
class RaisedFileLimit {
 public:
  RaisedFileLimit();
  RaisedFileLimit(const RaisedFileLimit&) = delete;
  ~RaisedFileLimit();

 private:
  rlimit original_{};
};

// While it lives, new descriptors can have the numbers that are not borrowed already.
class SpareNumbers {
 public:
  SpareNumbers();
  SpareNumbers(const SpareNumbers&) = delete;
  ~SpareNumbers();

  // Takes a descriptor that has been made meanwhile, or an error. Returns its borrowed number,
  // which close_own() gives back.
  static long keep(long made);

 private:
  RaisedFileLimit limit_;
};

bool is_borrowed(long fd);
// After execve, for one that has stayed open through it.
void borrow_again(long fd);

// Returns the descriptor or the error that `make` gives. It is for an OwnedFd, and must never
// become the program's.
long open_own(auto make) {
  if (const long made = make(); made != -EMFILE) return made;
  const SpareNumbers numbers;
  return SpareNumbers::keep(make());
}
inline long open_own(int base, const char* path, int flags) {
  return open_own([&] { return sys(SYS_openat, base, path, flags | O_CLOEXEC); });
}
inline long open_own(const char* path, int flags) {
  return open_own([&] { return sys(SYS_open, path, flags | O_CLOEXEC); });
}

// Puts `real` behind one of the program's numbers, though the program has lowered its limit since.
long replace_descriptor(int fd, long real, bool cloexec);

// As prlimit does.
long change_file_limit(const rlimit* wanted, rlimit* before);

}  // namespace ahead::run

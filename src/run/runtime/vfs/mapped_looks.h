// Installed files that a process has mapped shared and read-only, as a JVM does its modules and
// rustc its libraries. It may load from them at any moment, so each of its calls ends with a look
// at all of them: see run/state/looks.h.
//
// The list is in the process's own memory, so a child and a checkpoint have theirs.
#pragma once

#include "run/runtime/vfs/path.h"

namespace ahead::run {

class MappedLooks {
 public:
  // 0 is for a mapping that has no place here, and whose process must wait after each guess.
  using Place = uint32_t;

  // As the mapping is about to enter the table. It never waits.
  Place reserve(int fd, FileId id);
  // Whenever the mappings have changed: the first, and then the second for each of them.
  void forget_uses();
  void note_use(Place place);

  // As the program is about to run again. False if it must wait instead.
  bool log_loads();

 private:
  struct File {
    Look look;  // with its last anchor
    char path[392];
  };
  static constexpr size_t kMostFiles = 1024;

  // The process's past when all of them were last logged.
  struct Past {
    Position anchor, undated;
    bool operator==(const Past&) const = default;
  };

  // It lies in fresh pages, which stay untouched until they are needed.
  Past covered_;
  Place count_;
  bool is_used_[kMostFiles];
  File files_[kMostFiles];
};

}  // namespace ahead::run

// What /proc/PID/fdinfo/N tells of an open file whose offset and flags the job keeps. It is how
// `progress`, `pv -d` and `lsof -o` find how far a program has got.
#pragma once

#include "run/runtime/vfs/path.h"

namespace ahead::run {

// Each is empty where the kernel's text is right.
struct OpenFileFacts {
  std::optional<uint64_t> offset;
  std::optional<uint64_t> flags;
  std::optional<uint64_t> mount;
  std::optional<uint64_t> inode;
};

// `path` is set to the kernel's file, which has the rest of the text.
long find_open_file_facts(const ProcName& name, Path& path, OpenFileFacts& facts);

}  // namespace ahead::run

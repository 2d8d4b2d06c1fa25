// News that a file's writers have closed it, which watchers hear as IN_CLOSE_WRITE.
#pragma once

#include <vector>

#include "fs/inode.h"
#include "wire/protocol/version.h"

namespace ahead::inline wire {

// From this one on, the servers keep each file's last close.
inline constexpr FormatVersion kStoredClosesVersion = 13;

// All of one client's writers have closed it, and what they wrote is saved.
struct ClosedFile {
  bool operator==(const ClosedFile&) const = default;

  Ino ino{};
  Version content = 0;  // that they left. The news is void once somebody has written again.
  Ino folder{};         // whose watchers are to hear of it; the servers fill it in
  Time time = 0;        // by the share's clock, as the writer's client reckons that

  AHEAD_FIELDS(ino, content, folder, time)
};

// Of at most kInodesKeptOpenAtOnce files. From kStoredClosesVersion on it is a Request, which may
// be repeated: Reply::applied says how many of the first are dealt with, and those out of reach
// come back as `gone`. Before that it is a message of its own, with no answer.
struct TellOfCloses {
  std::vector<ClosedFile> files;

  AHEAD_FIELDS(files)
};

}  // namespace ahead::inline wire

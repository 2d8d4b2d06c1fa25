// A hidden file that a job opens for writing, so that Linux counts it among a mount's writers: see
// run/state/mount_writers.h. Freestanding.
#pragma once

#include <algorithm>
#include <array>
#include <string_view>

#include "base/limits.h"

namespace ahead::inline wire {

// A bind mount may show any directory of the share, so every directory has this one in it. Its name
// is too long for a real file, though not for FUSE. The file lies one level down so that a watch on
// the real directory does not hear it being opened and closed. Each job adds a suffix of its own:
// Linux makes a second look-up of one name wait for the first, and not even SIGKILL ends that wait.
inline constexpr auto kWriterFolderBytes = [] {
  std::array<char, kMaxName + 1> name;
  name.fill('-');
  std::ranges::copy(std::string_view(".ahead-writer"), name.begin());
  return name;
}();
inline constexpr std::string_view kWriterFolder(kWriterFolderBytes.data(),
                                                kWriterFolderBytes.size());
inline constexpr std::string_view kWriterFile = "file";

}  // namespace ahead::inline wire

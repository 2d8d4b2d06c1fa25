// A write that has failed with the daemon may have been saved all the same, and a colleague may
// have answered it since. A second try would undo that answer. So there is one only where the file
// has nothing yet.
#pragma once

#include <sys/uio.h>

#include <cstdint>
#include <span>

namespace ahead::run {

inline constexpr char kOutputInDoubt[] =
    "the client daemon has stopped, and it is not known whether the job's last write to an "
    "inherited file was saved, so it cannot safely be made again";

// How far from `offset` the file has those bytes, or zeros if they are null. Or a negative errno.
long count_same(long file, uint64_t offset, const char* bytes, size_t length);

struct UnansweredWrite {
  static constexpr long kUnknown = 0, kSaved = 1, kMayBeRepeated = 2;

  // Gives one of those, or a negative errno. `file` has just been opened on the mount.
  long look_in(long file) const;

  uint64_t offset = 0;
  std::span<const iovec> parts;  // empty if its bytes are not known
  uint64_t answered = 0;         // so many of them, at the start, are known to be saved
  // Others who share the open file may be writing before and behind it.
  bool is_claimed = false;
};

}  // namespace ahead::run

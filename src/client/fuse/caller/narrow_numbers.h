// Inode numbers for 32-bit programs. One that was built without large-file support, as vendors' old
// tools are, gets EOVERFLOW from `stat` and `readdir` for a number of more than 32 bits. An Ino has
// its volume and snapshot above those, so such a program is shown another number.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/statvfs.h>

#include "base/mutex.h"
#include "fs/inode.h"

namespace ahead::client::mount {

// No two inodes get the same number, or `cp -a` would take them for hard links. An inode keeps its
// own while the daemon runs, and as a rule has the same on other machines. For any thread.
class NarrowNumbers {
 public:
  // The Ino itself if that fits, or if millions of runs have been given out.
  uint64_t of(Ino ino);

 private:
  Mutex mutex_;
  // For each run of 256 narrow numbers that is in use, the run of Inos that it stands for.
  absl::flat_hash_map<uint32_t, uint64_t> runs_ AHEAD_GUARDED_BY(mutex_);
};

// The same goes for `statfs` of a share of over 16 TiB, which is then told in larger blocks.
void fit_to_32_bits(struct statvfs& space);

// False if that cannot be told.
bool is_32_bit_program(pid_t thread);

}  // namespace ahead::client::mount

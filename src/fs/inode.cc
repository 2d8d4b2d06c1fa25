#include "fs/inode.h"

#include <unistd.h>

#include "fs/blocks.h"

namespace ahead::inline fs {
namespace {

timespec to_timespec(Time time) {
  const Time fraction = (time % kSecond + kSecond) % kSecond;
  return {.tv_sec = time / kSecond - (time % kSecond < 0), .tv_nsec = fraction};
}

}  // namespace

bool Identity::in_group(uint32_t group) const {
  for (uint32_t i = 0; i < group_count; i++) {
    if (groups[i] == group) return true;
  }
  return group == gid;
}

bool Identity::may(int wanted, const Inode& inode) const {
  if (is_root()) return !(wanted & X_OK) || inode.is_folder() || (inode.mode & 0111);
  const int shift = uid == inode.uid ? 6 : in_group(inode.gid) ? 3 : 0;
  return (static_cast<int>(inode.mode >> shift) & wanted) == wanted;
}

struct stat to_stat(const Inode& inode, dev_t device) {
  struct stat status {};
  status.st_dev = device;
  status.st_ino = static_cast<ino_t>(inode.ino);
  status.st_nlink = inode.links;
  status.st_mode = inode.mode;
  status.st_uid = inode.uid;
  status.st_gid = inode.gid;
  status.st_size = inode.is_folder() ? 4096 : static_cast<off_t>(inode.size);
  status.st_blksize = kBlockBytes;
  status.st_blocks = (status.st_size + 511) / 512;
  status.st_atim = to_timespec(inode.atime);
  status.st_mtim = to_timespec(inode.mtime);
  status.st_ctim = to_timespec(inode.ctime);
  return status;
}

}  // namespace ahead::inline fs

#include "fs/inode.h"

#include <unistd.h>

#include "fs/holes.h"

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

void Identity::regroup(const Identity& now) {
  const auto add = [this](uint32_t group, uint32_t unused) {
    uint32_t slot = 0;
    while (slot < group_count && groups[slot] != unused) slot++;
    if (slot == kMaxGroups) return;
    __atomic_store_n(&groups[slot], group, __ATOMIC_RELEASE);
    if (slot == group_count) __atomic_store_n(&group_count, slot + 1, __ATOMIC_RELEASE);
  };
  // A group that stays keeps its slot. One that has gone leaves a slot that names no group.
  constexpr uint32_t kNoGroup = ~uint32_t{0};
  for (uint32_t i = 0; i < group_count; i++) {
    if (!now.in_group(groups[i])) __atomic_store_n(&groups[i], kNoGroup, __ATOMIC_RELEASE);
  }
  if (gid != now.gid && now.in_group(gid)) add(gid, kNoGroup);
  __atomic_store_n(&gid, now.gid, __ATOMIC_RELEASE);
  for (uint32_t i = 0; i < now.group_count; i++) {
    if (!in_group(now.groups[i])) add(now.groups[i], kNoGroup);
  }
}

bool Identity::may(int wanted, const Inode& inode) const {
  if (is_root()) return !(wanted & X_OK) || inode.is_folder() || (inode.mode & 0111);
  if (inode.has_list() && uid != inode.uid) return inode.is_judged() && inode.granted >> wanted & 1;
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
  const off_t room = inode.is_file() ? static_cast<off_t>(allocated_bytes(inode)) : status.st_size;
  status.st_blocks = (room + 511) / 512;
  status.st_atim = to_timespec(inode.atime);
  status.st_mtim = to_timespec(inode.mtime);
  status.st_ctim = to_timespec(inode.ctime);
  return status;
}

}  // namespace ahead::inline fs

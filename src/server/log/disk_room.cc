#include "server/log/disk_room.h"

#include <sys/statvfs.h>

#include "base/limits.h"

namespace ahead::server {

constexpr uint64_t kReserveOfInodes = kDiskReserveBytes / (64 * kKiB);

DiskRoom DiskRoom::at(const std::string& path) {
  struct statvfs disk {};
  if (::statvfs(path.c_str(), &disk) != 0 || disk.f_blocks == 0)
    return {.free = uint64_t{1} << 50, .reserve = kDiskReserveBytes};
  return {.free = disk.f_bavail * disk.f_frsize,
          .reserve = std::min(disk.f_blocks * disk.f_frsize / 4, kDiskReserveBytes),
          .lacks_inodes = disk.f_favail < std::min(disk.f_files / 4, kReserveOfInodes)};
}

bool is_nearly_full(const std::string& path, uint64_t more_bytes) {
  const DiskRoom disk = DiskRoom::at(path);
  return disk.lacks_inodes || disk.free < more_bytes + disk.reserve;
}

}  // namespace ahead::server

#include "server/log/disk_room.h"

#include <sys/statvfs.h>

#include "base/limits.h"

namespace ahead::server {

DiskRoom DiskRoom::at(const std::string& path) {
  struct statvfs disk {};
  if (::statvfs(path.c_str(), &disk) != 0 || disk.f_blocks == 0)
    return {.free = uint64_t{1} << 50, .reserve = kDiskReserveBytes};
  return {.free = disk.f_bavail * disk.f_frsize,
          .reserve = std::min(disk.f_blocks * disk.f_frsize / 4, kDiskReserveBytes)};
}

bool is_nearly_full(const std::string& path, uint64_t more_bytes) {
  const DiskRoom disk = DiskRoom::at(path);
  return disk.free < more_bytes + disk.reserve;
}

}  // namespace ahead::server

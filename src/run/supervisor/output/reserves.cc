#include "run/supervisor/output/reserves.h"

#include <fcntl.h>
#include <sys/sysmacros.h>

#include <bit>
#include <filesystem>

#include "run/supervisor/start/region.h"

namespace ahead::run {
namespace {

constexpr uint64_t kLeastReserve = kMiB;

// False on a disk that is so full that the reserve itself could make somebody's write fail.
bool allocate(int fd, uint64_t bytes) {
  struct statfs disk;
  return ::fstatfs(fd, &disk) == 0 && disk.f_bavail * disk.f_bsize >= 4 * bytes &&
         ::fallocate(fd, 0, 0, static_cast<off_t>(bytes)) == 0;
}

}  // namespace

std::vector<ReservePlace> find_reserve_places(int job_memory,
                                              const std::vector<std::string>& private_folders) {
  std::vector<ReservePlace> places;
  DiskReserves& reserves = job().reserves;
  const auto add = [&](uint64_t device, std::string folder) {
    if (device == job().settings.device || reserves.find(device) ||
        places.size() == kMaxDiskReserves)
      return;
    DiskReserve& reserve = reserves.each[places.size()];
    reserve.device = device;
    places.push_back({&reserve, std::move(folder)});
  };
  if (struct stat memory; ::fstat(job_memory, &memory) == 0) reserves.memory_device = memory.st_dev;
  // Whoever watches a folder hears when a nameless file in it is closed.
  const StagingFolder& staging = job().local.staging[0];
  if (job().settings.temp_folder_id != FileId{})
    add(job().settings.temp_folder_id.device,
        std::string(staging.mount_id != 0 ? staging.path : job().settings.hidden_folder.text()));
  for (const int fd : {STDOUT_FILENO, STDERR_FILENO}) {
    // A log on the share would otherwise be asked of the server.
    struct statx log;
    if (::statx(fd, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE, &log) < 0 ||
        !S_ISREG(log.stx_mode))
      continue;
    std::error_code ignored;
    add(makedev(log.stx_dev_major, log.stx_dev_minor),
        std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd), ignored)
            .parent_path());
  }
  for (const std::string& folder : private_folders) {
    if (struct stat status; ::stat(folder.c_str(), &status) == 0) add(status.st_dev, folder);
  }
  return places;
}

Reserves::Reserves(std::vector<ReservePlace> places) {
  for (ReservePlace& place : places) ballasts_.push_back({.place = std::move(place)});
}

void Reserves::grow_as_wanted() {
  for (Ballast& ballast : ballasts_) {
    const uint64_t wanted = ballast.place.reserve->wanted.exchange(0);
    if (wanted == 0) continue;
    const auto task = [this, &ballast, wanted] { grow(ballast, wanted); };
    worker_.try_to_start() ? worker_.post(task) : task();
  }
}

void Reserves::grow(Ballast& ballast, uint64_t wanted) {
  const std::lock_guard lock(mutex_);
  DiskReserve& reserve = *ballast.place.reserve;
  const uint64_t size = std::clamp(std::bit_ceil(4 * wanted), kLeastReserve, kMaxReservedBytes);
  if (!ballast.file) {
    auto made = open_file(ballast.place.folder, O_TMPFILE | O_RDWR);
    struct stat status;
    if (made && ::fstat(made->get(), &status) == 0 && status.st_dev == reserve.device)
      ballast.file = std::move(*made);
  }
  const bool has_size = size <= reserve.reserved || allocate(ballast.file.get(), size);
  const JobLock job_lock;
  if (has_size) reserve.reserved = std::max(reserve.reserved, size);
  reserve.cannot_grow = !has_size || reserve.reserved == kMaxReservedBytes;
  job().reserves.changes.notify();
}

void Reserves::drop_idle() {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return;
  for (Ballast& ballast : ballasts_) {
    Fd dropped;  // closed after the job's lock has been released
    const JobLock job_lock;
    DiskReserve& reserve = *ballast.place.reserve;
    reserve.cannot_grow = false;  // the disk may have been cleaned up since
    if (std::exchange(ballast.taken_before, reserve.taken) != reserve.returned) continue;
    if (reserve.in_use() > 0) continue;
    reserve.reserved = 0;
    dropped = std::move(ballast.file);
  }
}

void Reserves::make_way() {
  if (!job().reserves.are_in_the_way.exchange(false)) return;
  const std::lock_guard lock(mutex_);
  for (Ballast& ballast : ballasts_) {
    Fd dropped;  // closed after the job's lock has been released
    const JobLock job_lock;
    if (ballast.place.reserve->in_use() > 0) continue;
    ballast.place.reserve->reserved = 0;
    dropped = std::move(ballast.file);
  }
}

// All disks' reserves go, since a file that is being created does not say which disk it is on.
bool Reserves::give_up() {
  const std::lock_guard lock(mutex_);
  bool had_any = false;
  for (Ballast& ballast : ballasts_) {
    {
      const JobLock job_lock;
      had_any |= std::exchange(ballast.place.reserve->reserved, 0) > 0;
      ballast.place.reserve->cannot_grow = true;
      job().reserves.changes.notify();
    }
    ballast.file = Fd();
  }
  return had_any;
}

}  // namespace ahead::run

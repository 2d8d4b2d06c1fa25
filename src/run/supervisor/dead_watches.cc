#include "run/supervisor/dead_watches.h"

#include <dirent.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <map>
#include <set>

#include "base/durable.h"
#include "base/fd.h"
#include "base/log.h"
#include "run/state/watch_numbers.h"
#include "run/supervisor/output/worker.h"
#include "run/supervisor/start/region.h"
#include "wire/local/watch_probe.h"
#include "wire/protocol/by_inode.h"

namespace ahead::run {
namespace {

// A folder must be watched by its path, since by its number it is another inode to the kernel.
class Paths {
 public:
  // Empty if it cannot be found. After one call has failed in an outage, no more are made.
  std::string of(Ino ino) {
    if (has_mirrors_) {
      return concat(mount_, "/", kByInodeFolder, "/", kMirrorPrefix, job().settings.user.uid, "-",
                    uint64_t(ino));
    }
    if (ino == Ino::root) return mount_;
    const auto [known, is_new] = paths_.try_emplace(ino);
    if (is_new && !is_cut_off_) known->second = search(ino);
    return known->second;
  }

 private:
  std::string by_number(Ino ino) const {
    return concat(mount_, "/", kByInodeFolder, "/", uint64_t(ino));
  }

  bool leads_to(const std::string& path, Ino ino) {
    struct stat status;
    if (::lstat(path.c_str(), &status) < 0) return is_cut_off_ |= errno == EIO, false;
    return status.st_dev == job().settings.device && Ino{status.st_ino} == ino;
  }

  std::string search(Ino ino) {
    const CacheView cache(reinterpret_cast<const void*>(kIndexAddress));
    Inode inode;
    if (!leads_to(by_number(ino), ino) || !cache.find_inode(ino, inode) || inode.links == 0)
      return {};
    if (!inode.is_folder()) return by_number(ino);
    const std::string above = of(inode.parent);
    if (above.empty()) return {};
    if (DIR* const list =
            listed_.insert(inode.parent).second ? ::opendir(above.c_str()) : nullptr) {
      while (const dirent* entry = ::readdir(list))
        names_.emplace(Ino{entry->d_ino}, entry->d_name);
      ::closedir(list);
    }
    for (size_t hints = 0;; hints++) {
      if (std::string path = concat(above, "/", names_[ino]); leads_to(path, ino)) return path;
      const JobLock lock;
      names_[ino] = job().unlisted_names.recall(ino, hints);
      if (names_[ino].empty()) return {};
    }
  }

  const std::string mount_{job().settings.mount.text()};
  const bool has_mirrors_ =
      ::access(concat(mount_, "/", kByInodeFolder, "/", kWatchProbe).c_str(), F_OK) != 0 &&
      errno == EOPNOTSUPP;
  std::map<Ino, std::string> paths_, names_;
  std::set<Ino> listed_;
  bool is_cut_off_ = false;
};

struct Watch {
  int number = 0;
  unsigned long ino = 0;
  unsigned device = 0, mask = 0;
};

void move_watches(const Fd& events, dev_t device, Paths& paths) {
  constexpr unsigned kSetNextNumber = _IOW('I', 0, int32_t);
  // The program may not have read of the end of watches with higher numbers yet.
  constexpr int kGapInNumbers = 1 << 14;
  std::vector<Watch> dead;
  int highest = 0;
  std::ifstream marks(concat("/proc/thread-self/fdinfo/", events.get()));
  for (std::string line; std::getline(marks, line);) {
    Watch watch;
    unsigned number = 0;
    if (std::sscanf(line.c_str(), "inotify wd:%x ino:%lx sdev:%x mask:%x", &number, &watch.ino,
                    &watch.device, &watch.mask) != 4)
      continue;
    watch.number = static_cast<int>(number);
    highest = std::max(highest, shown_watch(watch.number));
    if (watch.device == (major(device) << 20 | minor(device))) dead.push_back(watch);
  }
  for (const Watch& watch : dead) {
    const std::string path = paths.of(Ino{watch.ino});
    if (!path.empty() &&
        ::ioctl(events.get(), kSetNextNumber, successor_of_watch(watch.number)) == 0)
      ::inotify_add_watch(events.get(), path.c_str(), watch.mask | IN_MASK_CREATE | IN_DONT_FOLLOW);
  }
  if (!dead.empty()) ::ioctl(events.get(), kSetNextNumber, highest + kGapInNumbers);
  // Only now, so that a program which then looks for itself misses nothing.
  for (const Watch& watch : dead) ::inotify_rm_watch(events.get(), watch.number);
}

void move_watches_of(pid_t process, dev_t device, Paths& paths) {
  constexpr long kPidfdOpen = 434, kPidfdGetFd = 438;
  const Fd handle(static_cast<int>(::syscall(kPidfdOpen, process, 0)));
  const std::string folder = concat("/proc/", process, "/fd/");
  const auto numbers = list_folder(folder);
  if (!handle || !numbers) return;
  for (const std::string& number : *numbers) {
    std::error_code closed;
    if (std::filesystem::read_symlink(folder + number, closed) != "anon_inode:inotify") continue;
    const Fd events(static_cast<int>(::syscall(kPidfdGetFd, handle.get(), std::stoi(number), 0)));
    move_watches(events, device, paths);
  }
}

}  // namespace

void move_watches_from(dev_t device, std::vector<pid_t> processes) {
  static Worker& mover = *new Worker(Worker::Start::later);
  job().mounts.moves_of_watches++;
  const auto task = [device, processes = std::move(processes)] {
    // A process that is killed in such a call leaves it counted.
    for (int looks = 0; job().mounts.calls_on_watches > 0 && looks < 1000; looks++)
      ::usleep(10'000);
    Paths paths;
    for (const pid_t process : processes) move_watches_of(process, device, paths);
    const JobLock lock;
    job().mounts.moves_of_watches--;
    job().journal.progress.notify();
  };
  mover.try_to_start() ? mover.post(task) : task();
}

}  // namespace ahead::run

#include "run/supervisor/dead_watches.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <atomic>
#include <filesystem>
#include <fstream>
#include <map>
#include <memory>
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
  // `root` is that of the mount on which they are to be found.
  explicit Paths(const Fd& root) : root_(root) {}

  // Empty if it cannot be found. After one call has failed in a volume's outage, no more are made.
  std::string of(Ino ino) {
    if (has_mirrors_) {
      return concat(mount_, "/", kByInodeFolder, "/", kMirrorPrefix, job().settings.user.uid, "-",
                    uint64_t(ino));
    }
    const auto [known, is_new] = paths_.try_emplace(ino);
    if (is_new && !cut_off_.contains(volume_of(ino))) known->second = search(ino);
    return known->second;
  }

  // Takes errno.
  void note_failure(Ino ino) {
    if (errno == EIO || errno == ENOTCONN) cut_off_.insert(volume_of(ino));
  }

  // False if the servers or the daemon may be why something was not found.
  bool are_failures_final() const {
    struct stat status;
    return cut_off_.empty() && ::fstatat(root_.get(), kByInodeFolder, &status, 0) == 0;
  }

 private:
  std::string by_number(Ino ino) const {
    return concat(mount_, "/", kByInodeFolder, "/", uint64_t(ino));
  }

  bool leads_to(const std::string& path, Ino ino) {
    struct stat status;
    if (::lstat(path.c_str(), &status) < 0) return note_failure(ino), false;
    return status.st_dev == device_ && Ino{status.st_ino} == ino;
  }

  void list(Ino folder, const std::string& path) {
    DIR* const list = ::opendir(path.c_str());
    if (!list) return note_failure(folder);
    for (const dirent* entry; errno = 0, entry = ::readdir(list);)
      names_.emplace(Ino{entry->d_ino}, entry->d_name);
    note_failure(folder);
    ::closedir(list);
  }

  std::string search(Ino ino) {
    if (ino == Ino::root) return leads_to(mount_, ino) ? mount_ : "";
    const CacheView cache(reinterpret_cast<const void*>(kIndexAddress));
    Inode inode;
    if (!leads_to(by_number(ino), ino) || !cache.find_inode(ino, inode) || inode.links == 0)
      return {};
    if (!inode.is_folder()) return by_number(ino);
    const std::string above = of(inode.parent);
    if (above.empty()) return {};
    if (listed_.insert(inode.parent).second) list(inode.parent, above);
    for (size_t hints = 0;; hints++) {
      if (std::string path = concat(above, "/", names_[ino]); leads_to(path, ino)) return path;
      const JobLock lock;
      names_[ino] = job().unlisted_names.recall(ino, hints);
      if (names_[ino].empty()) return {};
    }
  }

  const Fd& root_;
  const dev_t device_ = job().settings.device;
  const std::string mount_{job().settings.mount.text()};
  const bool has_mirrors_ =
      ::access(concat(mount_, "/", kByInodeFolder, "/", kWatchProbe).c_str(), F_OK) != 0 &&
      errno == EOPNOTSUPP;
  std::map<Ino, std::string> paths_, names_;
  std::set<Ino> listed_;
  std::set<VolumeId> cut_off_;
};

struct Mount {
  Mount(dev_t number, const Fd& held)
      : device(major(number) << 20 | minor(number)),
        root(::fcntl(held.get(), F_DUPFD_CLOEXEC, 0)) {}

  const unsigned device;  // as the kernel writes it
  const Fd root;          // the kernel would end the watches of a mount that nobody holds
  std::atomic<bool> has_no_watches = false;
};
using Mounts = std::vector<std::shared_ptr<Mount>>;

struct Watch {
  int number = 0;
  unsigned long ino = 0;
  unsigned device = 0, mask = 0;
};

// Those of one inotify descriptor.
struct Watches {
  std::vector<Watch> dead;
  int highest = 0;  // of all
};

Watches watches_of(const Fd& events, const Mounts& dead) {
  Watches watches;
  std::ifstream marks(concat("/proc/thread-self/fdinfo/", events.get()));
  for (std::string line; std::getline(marks, line);) {
    Watch watch;
    unsigned number = 0;
    if (std::sscanf(line.c_str(), "inotify wd:%x ino:%lx sdev:%x mask:%x", &number, &watch.ino,
                    &watch.device, &watch.mask) != 4)
      continue;
    watch.number = static_cast<int>(number);
    watches.highest = std::max(watches.highest, shown_watch(watch.number));
    if (std::ranges::count(dead, watch.device, &Mount::device) > 0) watches.dead.push_back(watch);
  }
  return watches;
}

// Meanwhile the job's own calls on watches wait.
struct CallsHeld {
  CallsHeld() { job().mounts.moves_of_watches++; }
  CallsHeld(const CallsHeld&) = delete;
  ~CallsHeld() {
    const JobLock lock;
    job().mounts.moves_of_watches--;
    job().journal.progress.notify();
  }
};

class Mover {
 public:
  Mover(const Mounts& dead, const Mount& live) : dead_(dead), paths_(live.root) {}

  // False if a watch may be left on a dead mount.
  bool move_all() {
    // A process may hand its descriptor on and end before its turn comes.
    constexpr int kMostRounds = 4;
    std::set<pid_t> visited;
    await_calls_on_watches();  // one that began on a dead mount may be about to add its watch
    for (int round = 0; round < kMostRounds; round++) {
      const size_t before = visited.size();
      for (const pid_t process : real_processes()) {
        if (visited.insert(process).second) move_watches_of(process);
      }
      if (visited.size() == before) return !has_left_any_;
    }
    return false;
  }

 private:
  // A restart often brings a rollback, which puts a checkpoint's clone in its process's place.
  static std::vector<pid_t> real_processes() {
    std::vector<pid_t> all;
    const JobLock lock;
    job().processes.for_each([&](const Process& process) REQUIRES_JOB_LOCK {
      if (process.real_pid && !process.is_outside) all.push_back(process.real_pid);
      for (const Checkpoint* one = process.checkpoint; one; one = one->earlier) {
        if (one->pid > 0) all.push_back(one->pid);
      }
    });
    return all;
  }

  // A process that is killed in such a call leaves it counted.
  void await_calls_on_watches() {
    for (; job().mounts.calls_on_watches > 0 && looks_left_ > 0; looks_left_--) ::usleep(10'000);
  }

  void move_watches_of(pid_t process) {
    constexpr long kPidfdOpen = 434, kPidfdGetFd = 438;
    const Fd handle(static_cast<int>(::syscall(kPidfdOpen, process, 0)));
    const std::string folder = concat("/proc/", process, "/fd/");
    const auto numbers = list_folder(folder);
    if (!handle || !numbers) return;
    for (const std::string& number : *numbers) {
      std::error_code closed;
      if (std::filesystem::read_symlink(folder + number, closed) != "anon_inode:inotify") continue;
      const Fd events(static_cast<int>(::syscall(kPidfdGetFd, handle.get(), std::stoi(number), 0)));
      const std::vector<Watch> dead = watches_of(events, dead_).dead;
      // This can take as long as an outage, so the job's calls do not wait for it.
      for (const Watch& watch : dead) paths_.of(Ino{watch.ino});
      if (!dead.empty()) move_watches(events);
    }
  }

  void move_watches(const Fd& events) {
    constexpr unsigned kSetNextNumber = _IOW('I', 0, int32_t);
    // The program may not have read of the end of watches with higher numbers yet.
    constexpr int kGapInNumbers = 1 << 14;
    const CallsHeld held;
    await_calls_on_watches();
    const auto [dead, highest] = watches_of(events, dead_);
    std::vector<int> ended, failed;
    bool has_set_number = false;
    for (const Watch& watch : dead) {
      const std::string path = paths_.of(Ino{watch.ino});
      const bool is_tried = !path.empty() && ::ioctl(events.get(), kSetNextNumber,
                                                     successor_of_watch(watch.number)) == 0;
      const bool is_moved =
          is_tried && ::inotify_add_watch(events.get(), path.c_str(),
                                          watch.mask | IN_MASK_CREATE | IN_DONT_FOLLOW) >= 0;
      if (is_tried && !is_moved) paths_.note_failure(Ino{watch.ino});
      has_set_number |= is_tried;
      (is_moved ? ended : failed).push_back(watch.number);
    }
    if (has_set_number) ::ioctl(events.get(), kSetNextNumber, highest + kGapInNumbers);
    if (failed.empty() || paths_.are_failures_final()) {
      ended.insert(ended.end(), failed.begin(), failed.end());
    } else {
      has_left_any_ = true;
    }
    // Only now, so that a program which then looks for itself misses nothing.
    for (const int number : ended) ::inotify_rm_watch(events.get(), number);
  }

  const Mounts& dead_;
  Paths paths_;
  bool has_left_any_ = false;
  int looks_left_ = 1000;
};

// These are the main thread's, but for the count.
struct Moves {
  Mounts dead;
  std::shared_ptr<Mount> live;
  // From the restart until the first move is over, so that a program which adds a watch again gets
  // the number that it had.
  std::shared_ptr<CallsHeld> held;
  std::atomic<int> under_way = 0;
  Worker worker{Worker::Start::later};
};

Moves& moves() {
  static Moves& all = *new Moves;
  return all;
}

}  // namespace

void note_new_mount_for_watches(const JobClient& former, const JobClient& now) {
  moves().dead.push_back(std::make_shared<Mount>(former.mount.device, former.mount_root));
  moves().live = std::make_shared<Mount>(now.mount.device, now.mount_root);
  moves().held = std::make_shared<CallsHeld>();
}

void move_dead_watches() {
  Moves& all = moves();
  std::erase_if(all.dead, [](const auto& mount) { return mount->has_no_watches.load(); });
  if (all.dead.empty() || job().daemon.is_away || (all.under_way > 0 && !all.held)) return;
  all.under_way++;
  auto task = [dead = all.dead, live = all.live, held = std::exchange(all.held, {})]() mutable {
    const bool is_done = Mover(dead, *live).move_all();
    for (const auto& mount : dead) mount->has_no_watches = is_done;
    held.reset();
    moves().under_way--;
  };
  all.worker.try_to_start() ? all.worker.post(std::move(task)) : task();
}

}  // namespace ahead::run

#include "client/fuse/inotify/echoes.h"

#include <sys/syscall.h>
#include <sys/xattr.h>

#include <filesystem>

#include "base/log.h"
#include "client/fuse/kernel/nodes.h"

namespace ahead::client::mount {
namespace {

using Kind = SavedChange::Kind;

constexpr std::chrono::seconds kLongestOpening(2);
constexpr std::chrono::milliseconds kLatestLookUp(200);  // that was sent before an echo ended
constexpr std::chrono::minutes kLongestSearch(1);        // for working folders
constexpr size_t kOpeningsKept = 256;
constexpr int kOnlyAPlace = O_PATH | O_NOFOLLOW | O_CLOEXEC;

std::string link_to(const Fd& file) { return concat("/proc/thread-self/fd/", file.get()); }

// It follows no symlink, which a colleague could aim at local disk.
Fd walk_to(const std::string& mount_path, const std::string& path) {
  Fd at(open(mount_path.c_str(), O_PATH | O_CLOEXEC));
  for (const auto& name : std::filesystem::path(path).relative_path())
    at = Fd(openat(at.get(), name.c_str(), kOnlyAPlace | O_DIRECTORY));
  return at;
}

bool remove_at(int folder, const std::string& path, bool is_folder) {
  return unlinkat(folder, path.c_str(), is_folder ? AT_REMOVEDIR : 0) == 0;
}

}  // namespace

fuse_entry_param Echoes::phantom(bool is_folder) {
  // The first range of numbers is leased to nobody.
  static std::atomic<uint64_t> count = 0;
  const Ino ino{kLeaseInos / 2 + count++ % (kLeaseInos / 2)};
  const mode_t type = is_folder ? S_IFDIR : S_IFREG;
  return {.ino = number_of({ino}), .attr = to_stat({.ino = ino, .mode = type, .links = 1}, 0)};
}

Status Echoes::play(const Folder& folder, Answers answers, const std::function<bool(int)>& call) {
  const auto play = std::make_shared<Play>(Play{folder.ino, std::move(answers)});
  for (const auto& [place, told] : play->answers) {
    if (place.folder != folder.ino) continue;
    const std::optional<Ino> present = mount_.share.cache().find_name(place.folder, place.name);
    if (present && (is_open(*present, place) || is_working_folder(*present))) return Error{EBUSY};
  }
  SelfAccess& self = mount_.self_access;
  return self.visit([&] {
    const Fd opened = walk_to(self.mount_path(), folder.path);
    const std::optional<KernelInode> reached = kernel_inode(link_to(opened));
    if (!reached || reached->device != self.device() || reached->ino != folder.ino)
      return errno = ESTALE, false;
    const auto thread = static_cast<pid_t>(syscall(SYS_gettid));
    MutexLock lock(mutex_);
    plays_[thread] = play;
    lock.unlock();
    const int error = call(opened.get()) ? 0 : errno;
    lock.lock();
    play->is_over = true;
    const Clock::time_point now = Clock::now();
    for (const Ino ino : play->displaced) displaced_[ino] = now;
    std::erase_if(displaced_, [&](const auto& one) { return one.second < now - kLatestLookUp; });
    has_ended_.notify_all();
    lock.unlock();
    // This gives the kernel the true names again.
    for (const auto& [place, told] : play->answers) {
      if (place.folder == folder.ino) Fd(openat(opened.get(), place.name.c_str(), kOnlyAPlace));
    }
    lock.lock();
    plays_.erase(thread);
    has_ended_.notify_all();
    return (errno = play->was_busy ? EBUSY : error) == 0;
  });
}

Status Echoes::new_name(const Folder& folder, const std::string& name, bool is_folder,
                        const std::string& former_name) {
  Answers answers = {{{folder.ino, name}, {}}};
  if (!former_name.empty()) answers[{folder.ino, former_name}] = phantom(is_folder);
  return play(folder, std::move(answers), [&](int at) {
    if (!former_name.empty()) return renameat(at, former_name.c_str(), at, name.c_str()) == 0;
    return (is_folder ? mkdirat(at, name.c_str(), 0) : mknodat(at, name.c_str(), S_IFREG, 0)) == 0;
  });
}

Status Echoes::removed_name(const Folder& folder, const std::string& name, bool is_folder) {
  return play(folder, {{{folder.ino, name}, phantom(is_folder)}},
              [&](int at) { return remove_at(at, name, is_folder); });
}

// It is given a name in the daemon's own folder, since the one that it was in may have gone too.
Status Echoes::end(Ino ino, bool is_folder, const std::map<std::string, bool>& names) {
  if (is_folder ? is_working_folder(ino) : is_open(ino, {})) return Error{EBUSY};
  fuse_entry_param victim = phantom(is_folder);
  victim.ino = number_of({ino});
  victim.attr.st_ino = static_cast<ino_t>(ino);
  // The kernel tells of an inode's end only once it has no entry left, and drops those that fail.
  std::ignore = mount_.self_access.look_up(ino);
  std::ignore = mount_.self_access.look_up(ino, SelfAccess::kAtOnce);
  for (const std::string& by_number : {std::string(kByInodeFolder), private_folder()})
    std::ignore = mount_.self_access.look_up(concat("/", by_number, "/", victim.attr.st_ino));
  const std::string own_name = concat("ended", victim.attr.st_ino);
  Answers answers = {{{ino_of(kByInodeNode), own_name}, victim}};
  for (const auto& [name, was_folder] : names) answers[{ino, name}] = phantom(was_folder);
  return play({kByInodeIno, private_folder()}, std::move(answers), [&](int at) {
    for (const auto& [name, was_folder] : names)
      remove_at(at, concat(own_name, "/", name), was_folder);
    if (remove_at(at, own_name, is_folder)) return true;
    if (errno == ESTALE) errno = EBUSY;  // the kernel could not move the folder just then
    return false;
  });
}

Status Echoes::look_up(const std::string& path) {
  SelfAccess& self = mount_.self_access;
  return self.visit([&] { return bool(walk_to(self.mount_path(), path)); });
}

Status Echoes::change(const Folder& folder, const std::string& name, Ino ino, Kind kind) {
  constexpr mode_t kMayBeRun = S_IXUSR | S_IXGRP | S_IXOTH;
  constexpr int kToClose = O_WRONLY | O_CLOEXEC | PageKeeper::kOpenFlag;
  const CacheView& cache = mount_.share.cache();
  // To open a program for writing would give ETXTBSY to whoever starts it just then.
  if (Inode file; kind == Kind::close && cache.find_inode(ino, file) && (file.mode & kMayBeRun) &&
                  cache.find_name(folder.ino, name) == ino) {
    // A phantom takes the kernel's entry, and with it what is mounted there, in every namespace.
    if (anybody_has_mount_point_called(mount_.self_access.device(), name)) return {};
    return play(folder, {{{folder.ino, name}, phantom(false)}}, [&](int at) {
      const Fd found(openat(at, name.c_str(), kOnlyAPlace));
      return admit(static_cast<pid_t>(syscall(SYS_gettid))) &&
             Fd(open(link_to(found).c_str(), kToClose));
    });
  }
  const bool may_be_mapped = mount_.handles.open_inode(ino) != nullptr;
  const bool is_running = may_be_mapped && mount_.handles.is_running(ino);
  return play(folder, {}, [&](int at) {
    const Fd file(openat(at, name.c_str(), kOnlyAPlace));
    const std::string path = link_to(file);
    const std::optional<KernelInode> found = kernel_inode(path);
    if (!found || found->device != mount_.self_access.device()) return errno = ENOENT, false;
    const bool may_be_run = found->mode & kMayBeRun;
    if (kind == Kind::close) {
      if (found->ino != ino || may_be_run) return errno = ENOENT, false;
      return bool(Fd(open(path.c_str(), kToClose)));
    }
    if (kind != Kind::content || !S_ISREG(found->mode) || is_running ||
        (may_be_run && may_be_mapped))
      return removexattr(path.c_str(), kAttribute) == 0;
    // It is refused while the kernel is being told of the file's growth.
    const timespec only_mtime[] = {{.tv_nsec = UTIME_OMIT}, {.tv_nsec = UTIME_NOW}};
    while (utimensat(AT_FDCWD, path.c_str(), only_mtime, 0) != 0) {
      if (errno != EAGAIN || mount_.self_access.has_ended()) return false;
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    return true;
  });
}

Status Echoes::change(Ino file, Kind kind) {
  return change({kByInodeIno, private_folder()}, std::to_string(static_cast<uint64_t>(file)), file,
                kind);
}

std::optional<fuse_entry_param> Echoes::answer(pid_t thread, const Place& place) {
  const MutexLock lock(mutex_);
  if (!plays_.contains(thread)) return std::nullopt;
  Play& play = *plays_.at(thread);
  if (play.is_over || !play.answers.contains(place)) return std::nullopt;
  const std::optional<Ino> present = mount_.share.cache().find_name(place.folder, place.name);
  if (present && place.folder == play.folder) {
    // The true answer keeps the kernel's entry, and the echo is then refused.
    const bool is_entered = entered_.contains(*present) && entered_.at(*present) > play.began;
    if (is_entered || is_open(*present, place)) return play.was_busy = true, std::nullopt;
    displaced_[*present] = Clock::time_point::max();
    play.displaced.insert(*present);
  }
  return play.answers.at(place);
}

bool Echoes::is_playing(pid_t thread) {
  const MutexLock lock(mutex_);
  return plays_.contains(thread);
}

Status Echoes::admit(pid_t thread) {
  const MutexLock lock(mutex_);
  return plays_.contains(thread) && !plays_.at(thread)->was_busy ? Status() : Error{EBUSY};
}

void Echoes::finish(pid_t thread, const std::function<void()>& reply) {
  MutexLock lock(mutex_);
  const std::shared_ptr<Play> play = plays_.contains(thread) ? plays_.at(thread) : nullptr;
  reply();
  has_ended_.wait(lock, [&]() AHEAD_REQUIRES(mutex_) { return !play || play->is_over; });
}

bool Echoes::is_working_folder(Ino ino) {
  return mount_.dentries.knows(ino) && working_folders(mount_.self_access.device()).contains(ino);
}

// One that has been opened as it was made has had no look-up, and so may have any name.
bool Echoes::is_open(Ino file, const Place& place) {
  if (Inode inode; mount_.share.cache().find_inode(file, inode) && inode.is_folder()) return false;
  const auto opens_it = [&](const auto& opening) {
    return opening.second.first == file && Clock::now() < opening.second.second;
  };
  const MutexLock lock(openings_mutex_);
  const auto names = opened_as_.find(file);
  if (place != Place{} && names != opened_as_.end() && !names->second.contains(place)) return false;
  return std::ranges::any_of(openings_, opens_it) || mount_.handles.open_inode(file);
}

void Echoes::note_entering(Ino folder) {
  MutexLock lock(mutex_);
  has_ended_.wait(lock, [&]() AHEAD_REQUIRES(mutex_) {
    return std::ranges::none_of(
        plays_, [&](const auto& play) { return play.second->displaced.contains(folder); });
  });
  const Clock::time_point now = Clock::now();
  if (entered_.insert_or_assign(folder, now + kLongestOpening).second &&
      entered_.size() % kOpeningsKept == 0)
    std::erase_if(entered_, [&](const auto& one) { return one.second + kLongestSearch < now; });
}

bool Echoes::await_displacement(Ino file) {
  MutexLock lock(mutex_);
  const auto ends_after = [&](Clock::time_point time) AHEAD_REQUIRES(mutex_) {
    return displaced_.contains(file) && displaced_[file] > time;
  };
  if (!ends_after(Clock::now() - kLatestLookUp)) return false;
  has_ended_.wait_for(lock, kLongestOpening,
                      [&]() AHEAD_REQUIRES(mutex_) { return !ends_after(Clock::now()); });
  return true;
}

bool Echoes::note_opening(Ino file, const Place& place, pid_t thread) {
  MutexLock lock(openings_mutex_);
  const Clock::time_point now = Clock::now();
  openings_[thread] = {file, now + kLongestOpening};
  opened_as_[file].insert(place);
  if (openings_.size() + opened_as_.size() >= sweep_at_) {
    std::erase_if(openings_, [&](const auto& opening) { return opening.second.second < now; });
    std::set<Ino> awaited;
    for (const auto& [opener, opening] : openings_) awaited.insert(opening.first);
    std::erase_if(opened_as_, [&](const auto& one) {
      return !awaited.contains(one.first) && !mount_.handles.open_inode(one.first);
    });
    sweep_at_ = 2 * (openings_.size() + opened_as_.size()) + kOpeningsKept;
  }
  lock.unlock();
  return !await_displacement(file);
}

void Echoes::note_opened(pid_t thread) {
  const MutexLock lock(openings_mutex_);
  openings_.erase(thread);
}

}  // namespace ahead::client::mount

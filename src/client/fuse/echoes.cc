#include "client/fuse/echoes.h"

#include <sys/syscall.h>
#include <sys/xattr.h>

#include <filesystem>

#include "base/log.h"
#include "client/fuse/operations.h"

namespace ahead::client::mount {
namespace {

using Kind = SavedChange::Kind;

constexpr std::chrono::seconds kLongestOpening(2);
constexpr std::chrono::milliseconds kLatestLookUp(200);  // that was sent before an echo ended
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

}  // namespace

fuse_entry_param Echoes::phantom(bool is_folder) {
  // The first range of numbers is leased to nobody.
  static std::atomic<uint64_t> count = 0;
  const Ino ino{kLeaseInos / 2 + count++ % (kLeaseInos / 2)};
  const mode_t type = is_folder ? S_IFDIR : S_IFREG;
  return {.ino = number_of({ino}), .attr = to_stat({.ino = ino, .mode = type, .links = 1}, 0)};
}

Status Echoes::play(const Folder& folder, Answers answers, const std::function<bool(int)>& call) {
  SelfAccess& self = mount_.self_access;
  return self.visit([&] {
    const Fd opened = walk_to(self.mount_path(), folder.path);
    const std::optional<KernelInode> reached = kernel_inode(link_to(opened));
    if (!reached || reached->device != self.device() || reached->ino != folder.ino)
      return errno = ESTALE, false;
    std::unique_lock lock(mutex_);
    thread_ = static_cast<pid_t>(syscall(SYS_gettid));
    folder_ = folder.ino;
    answers_ = std::move(answers);
    lock.unlock();
    const int error = call(opened.get()) ? 0 : errno;
    lock.lock();
    thread_ = 0;
    ended_++;
    const Clock::time_point now = Clock::now();
    for (auto& [file, end] : displaced_) end = std::min(end, now);
    std::erase_if(displaced_, [&](const auto& one) { return one.second < now - kLatestLookUp; });
    has_ended_.notify_all();
    const bool was_busy = std::exchange(was_busy_, false);
    lock.unlock();
    // This gives the kernel the true names again.
    for (const auto& [name, told] : answers_) Fd(openat(opened.get(), name.c_str(), kOnlyAPlace));
    return (errno = was_busy ? EBUSY : error) == 0;
  });
}

Status Echoes::new_name(const Folder& folder, const std::string& name, bool is_folder,
                        const std::string& former_name) {
  if (is_working_folder({folder.ino, name})) return Error{EBUSY};
  if (former_name.empty()) {
    return play(folder, {{name, {}}}, [&](int at) {
      return (is_folder ? mkdirat(at, name.c_str(), 0) : mknodat(at, name.c_str(), S_IFREG, 0)) ==
             0;
    });
  }
  if (is_working_folder({folder.ino, former_name})) return Error{EBUSY};
  return play(folder, {{name, {}}, {former_name, phantom(is_folder)}},
              [&](int at) { return renameat(at, former_name.c_str(), at, name.c_str()) == 0; });
}

Status Echoes::removed_name(const Folder& folder, const std::string& name, bool is_folder,
                            Ino ended) {
  if (is_working_folder({folder.ino, name})) return Error{EBUSY};
  fuse_entry_param victim = phantom(is_folder);
  if (ended != Ino::none && (is_folder || !is_open(ended))) {
    victim.ino = number_of(is_folder ? Node{ended} : own_node(mount_, ended));
    victim.attr.st_ino = static_cast<ino_t>(ended);
    // The kernel tells of an inode's end only once it has no entry left, and drops those that fail.
    std::ignore = mount_.self_access.look_up(ended);
    std::ignore = mount_.self_access.look_up(ended, SelfAccess::kAtOnce);
    for (const std::string& by_number : {std::string(kByInodeFolder), private_folder()})
      std::ignore = mount_.self_access.look_up(concat("/", by_number, "/", victim.attr.st_ino));
  }
  return play(folder, {{name, victim}}, [&](int at) {
    return unlinkat(at, name.c_str(), is_folder ? AT_REMOVEDIR : 0) == 0;
  });
}

Status Echoes::change(const Folder& folder, const std::string& name, Ino ino, Kind kind) {
  const bool may_be_mapped = mount_.handles.open_inode(ino) != nullptr;
  return play(folder, {}, [&](int at) {
    const Fd file(openat(at, name.c_str(), kOnlyAPlace));
    const std::string path = link_to(file);
    const std::optional<KernelInode> found = kernel_inode(path);
    if (!found || found->device != mount_.self_access.device()) return errno = ENOENT, false;
    // To open a program for writing would give ETXTBSY to whoever starts it just then.
    const bool may_be_run = found->mode & (S_IXUSR | S_IXGRP | S_IXOTH);
    if (kind == Kind::close) {
      if (found->ino != ino || may_be_run) return errno = ENOENT, false;
      return bool(Fd(open(path.c_str(), O_WRONLY | O_CLOEXEC | PageKeeper::kOpenFlag)));
    }
    if (kind != Kind::content || !S_ISREG(found->mode) || (may_be_run && may_be_mapped))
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
  const std::lock_guard lock(mutex_);
  if (thread != thread_ || place.folder != folder_ || !answers_.contains(place.name))
    return std::nullopt;
  const std::optional<Ino> present = mount_.share.cache().find_name(place.folder, place.name);
  Inode inode;
  // The true answer keeps the kernel's entry, and the echo is then refused.
  if (present && mount_.share.cache().find_inode(*present, inode) && !inode.is_folder() &&
      is_open(*present))
    return was_busy_ = true, std::nullopt;
  if (present) displaced_[*present] = Clock::time_point::max();
  return answers_.at(place.name);
}

Status Echoes::admit() {
  const std::lock_guard lock(mutex_);
  return was_busy_ ? Error{EBUSY} : Status();
}

void Echoes::finish(const std::function<void()>& reply) {
  std::unique_lock lock(mutex_);
  const uint64_t before = ended_;
  reply();
  has_ended_.wait(lock, [&] { return thread_ == 0 || ended_ != before; });
}

bool Echoes::is_working_folder(const Place& place) {
  const std::optional<Ino> ino = mount_.share.cache().find_name(place.folder, place.name);
  return ino && mount_.dentries.knows(*ino) &&
         working_folders(mount_.self_access.device()).contains(*ino);
}

bool Echoes::is_open(Ino file) {
  const auto opens_it = [&](const auto& opening) {
    return opening.second.first == file && Clock::now() < opening.second.second;
  };
  const std::lock_guard lock(openings_mutex_);
  return std::ranges::any_of(openings_, opens_it) || mount_.handles.open_inode(file);
}

bool Echoes::await_displacement(Ino file) {
  std::unique_lock lock(mutex_);
  const auto ends_after = [&](Clock::time_point time) {
    return displaced_.contains(file) && displaced_[file] > time;
  };
  if (!ends_after(Clock::now() - kLatestLookUp)) return false;
  has_ended_.wait_for(lock, kLongestOpening, [&] { return !ends_after(Clock::now()); });
  return true;
}

bool Echoes::note_opening(Ino file, pid_t thread) {
  std::unique_lock lock(openings_mutex_);
  const Clock::time_point now = Clock::now();
  openings_[thread] = {file, now + kLongestOpening};
  if (openings_.size() % kOpeningsKept == 0)
    std::erase_if(openings_, [&](const auto& opening) { return opening.second.second < now; });
  lock.unlock();
  return !await_displacement(file);
}

void Echoes::note_opened(pid_t thread) {
  const std::lock_guard lock(openings_mutex_);
  openings_.erase(thread);
}

}  // namespace ahead::client::mount

#include "client/daemon/temp_recovery.h"

#include <fcntl.h>
#include <sys/fsuid.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <filesystem>

#include "base/log.h"
#include "wire/trust/host_policy.h"

namespace ahead::client {

FileRightsOf::FileRightsOf(uid_t user) : user_(user) {
  if (user == ::geteuid()) return;
  ::syscall(SYS_setgroups, 0, nullptr);  // libc's would change every thread's
  ::setfsgid(kNobody.gid);
  ::setfsuid(user);
}

FileRightsOf::~FileRightsOf() {
  if (user_ == ::geteuid()) return;
  ::setfsuid(::geteuid());
  ::setfsgid(::getegid());
}

void FileRightsOf::join_group_of(const TempPlace& place) const {
  struct stat status;
  if (user_ != ::geteuid() && ::lstat(place.path.c_str(), &status) == 0 && status.st_uid == user_)
    ::setfsgid(status.st_gid);
}

SeenPlace::SeenPlace(TempPlace place, pid_t process) : place_(std::move(place)) {
  auto mounts = open_file(concat("/proc/", process, "/ns/mnt"), O_RDONLY);
  struct stat theirs, ours;
  if (!mounts || ::fstat(mounts->get(), &theirs) < 0 || ::stat("/proc/self/ns/mnt", &ours) < 0 ||
      theirs.st_ino == ours.st_ino)
    return;
  if (auto root = open_file(concat("/proc/", process, "/root"), O_PATH))
    view_ = std::make_shared<View>(View{std::move(*root), std::move(*mounts)});
}

Result<SeenPlace::Reached> SeenPlace::reach(dev_t barred) const {
  constexpr int kFlags = O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC;
  Reached reached;
  Fd here(view_ ? ::openat(view_->root.get(), ".", kFlags) : ::open("/", kFlags));
  for (const std::filesystem::path& name : std::filesystem::path(place_.path).relative_path()) {
    if (name == "..") return Error{ENOENT, place_.path};
    reached.parent = std::move(here);
    here = Fd(::openat(reached.parent.get(), name.c_str(), kFlags));
    struct statx status;
    if (!here ||
        ::statx(here.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_UID, &status) < 0)
      return system_error(place_.path);
    if (makedev(status.stx_dev_major, status.stx_dev_minor) == barred)
      return Error{ENOENT, place_.path};
    reached.place.path = concat("/proc/self/fd/", reached.parent.get(), "/", name.string());
    reached.owner = status.stx_uid;
  }
  if (!reached.parent) return Error{ENOENT, place_.path};
  return reached;
}

Status TempRecovery::recover_now(const SeenPlace& seen, const FileRightsOf& rights) const {
  const auto reached = seen.reach();
  // A job that ends well removes the place itself.
  if (!reached) return reached.error().code == ENOENT ? Status() : reached.error();
  // It has cleaned up, and what it left may be in its caller's hands by now.
  if (struct stat hidden; ::lstat(reached->place.hidden().c_str(), &hidden) < 0 && errno == ENOENT)
    return {};
  rights.join_group_of(reached->place);
  return recover_temp_folder(reached->place, fence_);
}

void TempRecovery::recover(SeenPlace place, Done done) {
  std::unique_lock lock(mutex_);
  if (is_stopped_) return;
  queue_.emplace_back(std::move(place), std::move(done));
  if (queue_.size() > 1) return;
  try {
    worker_ = std::async(std::launch::async, [this] { work(); });
  } catch (const std::system_error& error) {
    done = std::move(queue_.front().second);
    queue_.clear();
    lock.unlock();
    done(system_error("a thread", error.code()));
  }
}

void TempRecovery::stop() {
  std::unique_lock lock(mutex_);
  is_stopped_ = true;
  const std::future<void> worker = std::move(worker_);
  lock.unlock();
}

void TempRecovery::work() {
  const FileRightsOf rights(user_);
  for (std::unique_lock lock(mutex_); !queue_.empty() && !is_stopped_; queue_.pop_front()) {
    const auto& [place, done] = queue_.front();
    lock.unlock();
    const Status outcome = recover_now(place, rights);
    if (!outcome && outcome.error().code != EBUSY)
      log_warning("cannot yet open ", place.as_named().shown(), ": ", outcome.error().message);
    done(outcome);
    lock.lock();
  }
}

}  // namespace ahead::client

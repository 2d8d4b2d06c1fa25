#include "run/runtime/syscalls/unanswered_change.h"

#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/vfs/inherited.h"
#include "run/runtime/vfs/path.h"
#include "run/state/mount_errors.h"
#include "wire/protocol/by_inode.h"

namespace ahead::run {

UnansweredChange::UnansweredChange(const SyscallArgs& call, Ino file) : file_(file) {
  if (call.number == SYS_truncate || call.number == SYS_ftruncate) new_size_ = call.arguments[1];
  if (Inode known; program().cache.find_inode(file, known)) earlier_change_time_ = known.ctime;
}

long UnansweredChange::find_outcome(const std::optional<UnansweredWrite>& write) const {
  for (MountRetries retries(true);;) {
    await_mount(file_);
    const long outcome = look(write);
    if (outcome != -EINTR && !retries.allow(outcome))
      return std::max(outcome, UnansweredWrite::kUnknown);
  }
}

// The open waits for the writes that the dead daemon has left to this one.
long UnansweredChange::look(const std::optional<UnansweredWrite>& write) const {
  Path path;
  set_path_by_inode(path, file_);
  const MayWaitOnMount waiting;
  OwnedFd file(open_own(path.c_str(), O_RDONLY | kKeepsLocks));
  if (file.get() == -EACCES) file.reset(open_own(path.c_str(), O_WRONLY | kKeepsLocks));
  AHEAD_PASS(file.get());
  struct statx now {};
  AHEAD_PASS(
      sys(SYS_statx, file.get(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &now));
  // Nobody can put that time back.
  if (earlier_change_time_ == to_time(timespec{now.stx_ctime.tv_sec, now.stx_ctime.tv_nsec}))
    return UnansweredWrite::kMayBeRepeated;
  if (new_size_ == now.stx_size) return UnansweredWrite::kSaved;
  return write ? write->look_in(file.get()) : UnansweredWrite::kUnknown;
}

}  // namespace ahead::run

#include "run/runtime/syscalls/inherited_calls.h"

#include <sys/ioctl.h>
#include <sys/uio.h>

#include "run/runtime/kernel/originals.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/syscalls/transfers.h"
#include "run/runtime/vfs/inherited.h"
#include "run/runtime/vfs/path.h"
#include "run/runtime/vfs/streams.h"
#include "run/state/mount_errors.h"
#include "wire/protocol/by_inode.h"

namespace ahead::run {
namespace {

// What a call does with one of its descriptors.
struct Use {
  uint64_t bytes = 0;  // at most
  bool is_at_offset = false;
};

Use use_of(const SyscallArgs& call, size_t which) {
  const long* const a = call.arguments;
  const auto size = [](long count) { return static_cast<uint64_t>(count); };
  const auto sum_of_parts = [&] {
    uint64_t sum = 0;
    for (const iovec& part : std::span(reinterpret_cast<const iovec*>(a[1]), size(a[2])))
      sum += part.iov_len;
    return sum;
  };
  switch (call.number) {
    case SYS_read:
    case SYS_write:
    case SYS_pwrite64:
      return {size(a[2]), call.number != SYS_pwrite64};
    case SYS_readv:
    case SYS_writev:
    case SYS_pwritev:
      return {sum_of_parts(), call.number != SYS_pwritev};
    case SYS_preadv2:
    case SYS_pwritev2:
      return {sum_of_parts(), a[3] == -1};
    case SYS_sendfile:
      return {size(a[3]), which == 0 || !a[2]};
    case SYS_splice:
      if (int unread; which == 2 && !a[3] && sys(SYS_ioctl, a[0], FIONREAD, &unread) == 0)
        return {std::min(size(a[4]), size(std::max(unread, 1))), true};
      [[fallthrough]];
    case SYS_copy_file_range:
      return {size(a[4]), !a[which + 1]};
    default:
      return {};
  }
}

// So that it takes no more than it has claimed. A call with several buffers cannot be held to that.
void limit_count(SyscallArgs& call, long bytes) {
  if (call.number == SYS_read || call.number == SYS_write) call.arguments[2] = bytes;
  if (call.number == SYS_sendfile) call.arguments[3] = bytes;
  if (call.number == SYS_splice || call.number == SYS_copy_file_range) call.arguments[4] = bytes;
}

}  // namespace

bool writes_to_argument(const SyscallArgs& call, size_t which) {
  constexpr long kToFirst[] = {SYS_write,   SYS_writev,   SYS_pwrite64,
                               SYS_pwritev, SYS_pwritev2, SYS_sendfile};
  if (call.number == SYS_splice || call.number == SYS_copy_file_range) return which == 2;
  return which == 0 && std::ranges::count(kToFirst, call.number) > 0;
}

int InheritedFile::fd() const { return present_number_of(number_); }

void InheritedFile::examine(const SyscallArgs& call, size_t which) {
  number_ = static_cast<int>(call.arguments[which]);
  if (!is_inherited_from_share(descriptor(number_))) return;
  file_ = ino_on_share(descriptor(fd()));
  which_ = which;
  writes_ = writes_to_argument(call, which);
  const bool appends = writes_ && (sys(SYS_fcntl, fd(), F_GETFL) & O_APPEND ||
                                   (call.number == SYS_pwritev2 && call.arguments[5] & RWF_APPEND));
  const Use use = use_of(call, which);
  bytes_ = use.bytes;
  is_at_offset_ = use.is_at_offset && !appends;
}

long InheritedFile::open(SyscallArgs& call) {
  if (file_ == Ino::none) return 0;
  was_synchronous_ = false;
  if (has_claim() || is_on_former_mount(fd())) {
    const MayWaitOnMount waiting;
    AHEAD_PASS(spare_original(call));
    stand_in_.reset(open_again(fd(), kKeepsLocks));
    AHEAD_PASS(stand_in_.get());
    if (!has_claim()) AHEAD_PASS(claim());
    used_ = call.arguments[which_] = stand_in_.get();
    if (is_at_offset_ && bytes_ > 0) limit_count(call, claimed_);
    sys(SYS_lseek, used_, claim_start_, SEEK_SET);
  } else {
    used_ = fd();
    was_synchronous_ = writes_ && sys(SYS_fcntl, used_, F_GETFL) & O_DSYNC;
  }
  // A write then moves the offset only by what has been saved.
  const long told = writes_ ? sys(SYS_ioctl, used_, kSaveEachWrite, 0) : 0;
  return is_daemons_end(told) ? told : 0;
}

long InheritedFile::claim() {
  constexpr uint64_t kMostInOneCall = 0x7ffff000;
  long bytes = is_at_offset_ ? static_cast<long>(std::min(bytes_, kMostInOneCall)) : 0;
  if (struct stat status; bytes > 0 && !writes_) {
    AHEAD_PASS(sys(SYS_fstat, stand_in_.get(), &status));
    bytes = std::clamp(status.st_size - sys(SYS_lseek, fd(), 0, SEEK_CUR), 0L, bytes);
  }
  const long end = sys(SYS_lseek, fd(), bytes, SEEK_CUR);
  AHEAD_PASS(end);
  claimed_ = bytes;
  reached_ = claim_start_ = end - bytes;
  return 0;
}

long InheritedFile::close(long result) {
  if (file_ == Ino::none) return 0;
  const MayWaitOnMount waiting;
  long error = 0;
  if (const long used = std::exchange(used_, -1); used >= 0) {
    if (has_claim()) reached_ = sys(SYS_lseek, used, 0, SEEK_CUR);
    if (writes_ && result > 0 && static_cast<uint64_t>(result) < bytes_)
      error = save_on_mount(used);
    if (writes_) sys(SYS_ioctl, used, kSaveInBackground, 0);
  }
  stand_in_.reset(-1);
  // Any other is a refusal, which the next write meets too.
  return error == -EIO || is_daemons_end(error) ? error : 0;
}

// A writer gives nothing back once another has claimed more, since the next would then overwrite
// that one.
void InheritedFile::settle() const {
  const long end = claim_start_ + claimed_;
  if (has_claim() && (!writes_ || sys(SYS_lseek, fd(), 0, SEEK_CUR) == end))
    sys(SYS_lseek, fd(), reached_ - end, SEEK_CUR);
}

long open_again(int fd, int extra_flags) {
  Path path;
  set_path_by_inode(path, ino_on_share(descriptor(fd)));
  const long flags = sys(SYS_fcntl, fd, F_GETFL) & (O_ACCMODE | O_APPEND | O_PATH);
  const MayWaitOnMount waiting;
  return open_own(path.c_str(), static_cast<int>(flags) | extra_flags);
}

long revive_inherited_log(int fd) {
  const Descriptor& log = descriptor(fd);
  if (!is_inherited_from_share(log) || log.may_read()) return 0;
  const long flags = stream_flags(fd);
  if (flags < 0 || !(flags & O_APPEND)) return std::min(flags, 0L);
  AHEAD_PASS(await_daemon());
  if (!is_on_former_mount(fd)) return 0;
  if (const OwnedFd live(open_again(fd, static_cast<int>(flags) & O_SYNC)); live.get() >= 0)
    replace_descriptor(fd, live.get(), log.cloexec);
  return 0;
}

}  // namespace ahead::run

#include "run/runtime/syscalls/unanswered_change.h"

#include <linux/falloc.h>
#include <linux/xattr.h>

#include <cstring>

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/vfs/inherited.h"
#include "run/runtime/vfs/path.h"
#include "run/state/mount_errors.h"
#include "wire/protocol/by_inode.h"

namespace ahead::run {
namespace {

// These give what has_result() does.
long has_only_zeros(long file, uint64_t start, uint64_t end) {
  while (start < end) {
    const long data = sys(SYS_lseek, file, start, SEEK_DATA);
    if (data == -ENXIO) break;
    AHEAD_PASS(data);
    start = data;
    if (start >= end) break;
    const long length = static_cast<long>(std::min<uint64_t>(end - start, kPage));
    const long zeros = count_same(file, start, nullptr, length);
    if (zeros < length) return std::min(zeros, 0L);
    start += length;
  }
  return 1;
}

// The mount reserves nothing, so there is no more to it than the size and the zeros.
long is_allocated(long file, uint64_t size, int mode, uint64_t start, uint64_t end) {
  constexpr int kZeroes = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE;
  if (mode & ~(kZeroes | FALLOC_FL_KEEP_SIZE)) return 0;
  if (!(mode & FALLOC_FL_KEEP_SIZE) && size < end) return 0;
  return mode & kZeroes ? has_only_zeros(file, start, std::min(end, size)) : 1;
}

long has_attribute(long file, long name, const char* value, size_t length) {
  char found[kPage];
  const long got = sys(SYS_fgetxattr, file, name, found, sizeof found);
  AHEAD_PASS(got);
  if (static_cast<size_t>(got) != length) return 0;
  return length == 0 || (readable(value, length) && std::memcmp(found, value, length) == 0);
}

}  // namespace

UnansweredChange::UnansweredChange(const SyscallArgs& call, Ino file) : call_(call), file_(file) {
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
  if (write) return write->look_in(file.get());
  const long has_it = has_result(file.get(), now.stx_size);
  AHEAD_PASS(has_it);
  return has_it ? UnansweredWrite::kSaved : UnansweredWrite::kUnknown;
}

long UnansweredChange::has_result(long file, uint64_t size) const {
  const long* const a = call_.arguments;
  const auto number = [&](int which) { return static_cast<uint64_t>(a[which]); };
  switch (call_.number) {
    case SYS_truncate:
    case SYS_ftruncate:
      return size == number(1);
    case SYS_fallocate:
      return is_allocated(file, size, static_cast<int>(a[1]), number(2), number(2) + number(3));
    case SYS_fsetxattr:
      // Of two who create it with the same value, only one may succeed.
      if (a[4] & XATTR_CREATE) return 0;
      return has_attribute(file, a[1], reinterpret_cast<const char*>(a[2]), number(3));
    default:
      return 0;
  }
}

}  // namespace ahead::run

#include "run/runtime/kernel/originals.h"

namespace ahead::run {
namespace {

constexpr long kOwnOffset = -1;

bool is_longer_than(long size, long base, long path, int flags) {
  struct stat status {};
  const MayWaitOnMount waiting;
  return sys(SYS_newfstatat, base, path, &status, flags) == 0 && S_ISREG(status.st_mode) &&
         status.st_size > size;
}

bool is_longer_than(long size, long fd) {
  return is_longer_than(size, fd, as_word(""), AT_EMPTY_PATH);
}

bool overwrites(long fd, long offset) {
  return !(sys(SYS_fcntl, fd, F_GETFL) & O_APPEND) &&
         is_longer_than(offset == kOwnOffset ? sys(SYS_lseek, fd, 0, SEEK_CUR) : offset, fd);
}

}  // namespace

bool may_destroy(const SyscallArgs& call) {
  const auto& given = call.arguments;
  switch (call.number) {
    case SYS_unlinkat:
      return is_longer_than(0, given[0], given[1], AT_SYMLINK_NOFOLLOW);
    case SYS_renameat2:
      return is_longer_than(0, given[2], given[3], AT_SYMLINK_NOFOLLOW);
    case SYS_openat:
      return given[2] & O_TRUNC && is_longer_than(0, given[0], given[1], 0);
    case SYS_truncate:
      return is_longer_than(given[1], AT_FDCWD, given[0], 0);
    case SYS_ftruncate:
      return is_longer_than(given[1], given[0]);
    case SYS_fallocate:
      return given[1] & ~FALLOC_FL_KEEP_SIZE && is_longer_than(given[2], given[0]);
    case SYS_write:
    case SYS_writev:
    case SYS_sendfile:
      return overwrites(given[0], kOwnOffset);
    case SYS_pwrite64:
    case SYS_pwritev:
    case SYS_pwritev2:
      return overwrites(given[0], given[3]);
    case SYS_splice:
    case SYS_copy_file_range:
      return overwrites(given[2], given[3] ? 0 : kOwnOffset);
    default:
      return false;
  }
}

void spare_original(const SyscallArgs& call) {
  if (job().copied.first_lost != 0 && may_destroy(call)) die(kRelayedOutputLost);
}

}  // namespace ahead::run

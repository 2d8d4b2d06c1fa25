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

Streamed output_known_to_all() {
  const Position last = std::max<Position>(job().copied.last_relayed, job().journal.last_in_flight);
  return {std::min<Position>(last, job().journal.passed),
          job().copied.relayed_bits | job().streams.sure_bits};
}

long spare_original(const SyscallArgs& call) {
  const Streamed known = output_known_to_all();
  const bool is_on_its_way = known.last > job().journal.released;
  if ((is_on_its_way || job().streams.has_backlog()) && may_destroy(call)) {
    if (is_on_its_way) AHEAD_PASS(wait_until_committed("output before a removal", known.last));
    if (const JobLock lock; job().streams.has_backlog()) actor().antecedents.streamed.learn(known);
    AHEAD_PASS(wait_until_streams_drained());
  }
  if (job().copied.first_lost != 0 && may_destroy(call)) die(kRelayedOutputLost);
  return 0;
}

}  // namespace ahead::run

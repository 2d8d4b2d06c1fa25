#include "run/runtime/syscalls/arguments.h"

#include <linux/fs.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <climits>

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/syscalls/table.h"

namespace ahead::run {
namespace {

using Kind = Descriptor::Kind;

// A test is given the argument that it concerns, which any related ones follow, and a parameter.
using Test = long (*)(const long* argument, long parameter);

int as_int(const long* argument) { return static_cast<int>(*argument); }

long only_flags(const long* flags, long known) { return as_int(flags) & ~known ? -EINVAL : 0; }
long not_all_flags(const long* flags, long clashing) {
  return (as_int(flags) & clashing) == clashing ? -EINVAL : 0;
}
long any_flag(const long* flags, long choices) { return as_int(flags) & choices ? 0 : -EINVAL; }
long at_least(const long* number, long least) { return *number < least ? -EINVAL : 0; }
long int_at_least(const long* number, long least) { return as_int(number) < least ? -EINVAL : 0; }
long int_at_most(const long* number, long most) { return as_int(number) > most ? -EINVAL : 0; }
long nonzero(const long* number, long) { return *number == 0 ? -EINVAL : 0; }

// Nobody can negate the smallest integer to get a process group.
long negatable_pid(const long* pid, long) { return as_int(pid) == INT_MIN ? -ESRCH : 0; }

// An offset and a length, whose sum must be an offset too.
long file_range(const long* range, long error) {
  long end;
  return __builtin_add_overflow(range[0], range[1], &end) ? -error : 0;
}

// A descriptor that is open for more than its path.
long open_file(const long* argument, long) {
  const int fd = as_int(argument);
  const Descriptor& file = descriptor(fd);
  if (is_hidden(fd) || file.flags() & O_PATH) return -EBADF;
  return file.kind == Kind::outside ? std::min(sys(SYS_fcntl, fd, F_GETFD), 0L) : 0;
}

// mmap's flags, and its descriptor.
long mapped_file(const long* flags, long) {
  return as_int(flags) & MAP_ANONYMOUS ? 0 : open_file(flags + 1, 0);
}

// A descriptor that must be of some special kind, and so cannot be a file or one of our pipes.
long not_ours(const long* fd, long error) {
  return descriptor(as_int(fd)).is_ours() ? open_file(fd, 0) ?: -error : 0;
}

long file_type(const long* mode, long) {
  const int type = as_int(mode) & S_IFMT;
  const bool can_be_made = type == 0 || S_ISREG(type) || S_ISFIFO(type) || S_ISSOCK(type) ||
                           S_ISCHR(type) || S_ISBLK(type);
  return can_be_made ? 0 : S_ISDIR(type) ? -EPERM : -EINVAL;
}

long not_pipe(const long* fd, long error) {
  return descriptor(as_int(fd)).kind == Kind::pipe ? -error : 0;
}
long not_folder(const long* fd, long error) {
  return descriptor(as_int(fd)).is_folder ? -error : 0;
}

// A descriptor that is open for R_OK or for W_OK.
long open_for(const long* argument, long right) {
  const int fd = as_int(argument);
  const long flags =
      descriptor(fd).is_ours() ? descriptor(fd).flags() : sys(SYS_fcntl, fd, F_GETFL);
  const bool has_right = (flags & O_ACCMODE) != (right == R_OK ? O_WRONLY : O_RDONLY);
  return flags >= 0 && !(flags & O_PATH) && has_right ? 0 : -EBADF;
}

// A descriptor, an array of iovecs, and their count. A length of -1 must not be taken for "all that
// is mapped": writev would store the process's memory in the file.
long io_vector(const long* call, long right) {
  const std::span parts(reinterpret_cast<const iovec*>(call[1]), static_cast<size_t>(call[2]));
  const auto is_negative = [](const iovec& part) { return part.iov_len > SSIZE_MAX; };
  const long error = parts.size() > IOV_MAX                    ? -EINVAL
                     : !readable(parts.data(), parts.size())   ? -EFAULT
                     : std::ranges::any_of(parts, is_negative) ? -EINVAL
                                                               : 0;
  // A bad descriptor comes first, but looking for that would cost every call a system call.
  return error ? open_for(call, right) ?: error : 0;
}

// A buffer and its size, which must not reach into the kernel's half of the address space.
long user_buffer(const long* buffer, long) {
  constexpr uint64_t kUserSpaceEnd = uint64_t{1} << 56;
  const auto start = static_cast<uint64_t>(buffer[0]), size = static_cast<uint64_t>(buffer[1]);
  return size > kUserSpaceEnd || start > kUserSpaceEnd - size ? -EFAULT : 0;
}

// preadv2 and pwritev2 take an offset of -1 to mean the descriptor's own.
long seekable_unless_current(const long* call, long) {
  return call[3] == -1 ? 0 : not_pipe(call, ESPIPE);
}

// The runtime waits for an epoll set by polling it, which any descriptor would allow. Removing a
// member that no set has tells what the descriptor is, and changes nothing.
long epoll_set(const long* argument, long) {
  const int fd = as_int(argument);
  if (descriptor(fd).epoll_set) return 0;
  AHEAD_PASS(open_file(argument, 0));
  return sys(SYS_epoll_ctl, fd, EPOLL_CTL_DEL, kNotesFd, nullptr) == -ENOENT ? 0 : -EINVAL;
}

struct Constraint {
  Test test = nullptr;
  int argument = 0;
  long parameter = 0;
};

struct Signature {
  long number;
  Constraint constraints[5];
};

constexpr long kPathFlags = AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH;
constexpr long kStatFlags = kPathFlags | AT_NO_AUTOMOUNT | AT_STATX_SYNC_TYPE;
constexpr long kWaitFlags = WNOHANG | WUNTRACED | WCONTINUED | __WNOTHREAD | __WCLONE | __WALL;
constexpr long kRenameFlags = RENAME_NOREPLACE | RENAME_EXCHANGE | RENAME_WHITEOUT;
constexpr long kSyncFlags =
    SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;

// clang-format off
constexpr Signature kSignatures[] = {
    {SYS_read,     {{user_buffer, 1}}},
    {SYS_write,    {{user_buffer, 1}}},
    {SYS_pread64,  {{at_least, 3, 0}, {not_pipe, 0, ESPIPE}, {user_buffer, 1}, {file_range, 2, EINVAL}}},
    {SYS_pwrite64, {{at_least, 3, 0}, {not_pipe, 0, ESPIPE}, {user_buffer, 1}, {file_range, 2, EINVAL}}},
    {SYS_readv,    {{io_vector, 0, R_OK}}},
    {SYS_writev,   {{io_vector, 0, W_OK}}},
    {SYS_preadv,   {{at_least, 3, 0}, {not_pipe, 0, ESPIPE}, {io_vector, 0, R_OK}}},
    {SYS_pwritev,  {{at_least, 3, 0}, {not_pipe, 0, ESPIPE}, {io_vector, 0, W_OK}}},
    {SYS_preadv2,  {{at_least, 3, -1}, {seekable_unless_current, 0}, {io_vector, 0, R_OK}}},
    {SYS_pwritev2, {{at_least, 3, -1}, {seekable_unless_current, 0}, {io_vector, 0, W_OK}}},
    {SYS_sendfile, {{open_file, 1}, {open_for, 0, W_OK}}},
    {SYS_copy_file_range, {{open_file, 0}, {open_file, 2}}},
    {SYS_pidfd_open, {{int_at_least, 0, 1}, {only_flags, 1, O_NONBLOCK}}},

    {SYS_fallocate, {{open_file, 0}, {at_least, 2, 0}, {at_least, 3, 1}, {open_for, 0, W_OK}, {file_range, 2, EFBIG}}},
    {SYS_fadvise64, {{open_file, 0}, {not_pipe, 0, ESPIPE}, {at_least, 2, 0}, {int_at_least, 3, 0},
                     {int_at_most, 3, POSIX_FADV_NOREUSE}}},
    {SYS_readahead, {{open_for, 0, R_OK}, {not_pipe, 0, EINVAL}, {not_folder, 0, EINVAL}}},
    {SYS_sync_file_range, {{open_file, 0}, {only_flags, 3, kSyncFlags}, {at_least, 1, 0}, {at_least, 2, 0},
                           {file_range, 1, EINVAL}}},
    {SYS_mmap,      {{mapped_file, 3}, {nonzero, 1}, {any_flag, 3, MAP_TYPE}}},

    {SYS_ioctl,        {{open_file, 0}}},
    {SYS_fgetxattr,    {{open_file, 0}}},
    {SYS_flistxattr,   {{open_file, 0}}},
    {SYS_fsetxattr,    {{open_file, 0}}},
    {SYS_fremovexattr, {{open_file, 0}}},

    {SYS_statx,      {{only_flags, 2, kStatFlags}, {not_all_flags, 2, AT_STATX_SYNC_TYPE},
                      {not_all_flags, 3, STATX__RESERVED}}},
    {SYS_faccessat2, {{only_flags, 3, kPathFlags | AT_EACCESS}}},
    {SYS_fchownat,   {{only_flags, 4, kPathFlags}}},
    {SYS_fchmodat2,  {{only_flags, 3, kPathFlags}}},
    {SYS_utimensat,  {{only_flags, 3, kPathFlags}}},
    {SYS_execveat,   {{only_flags, 4, kPathFlags}}},
    {SYS_mknod,      {{file_type, 1}}},
    {SYS_mknodat,    {{file_type, 2}}},
    {SYS_renameat2,  {{only_flags, 4, kRenameFlags}, {not_all_flags, 4, RENAME_EXCHANGE | RENAME_NOREPLACE},
                      {not_all_flags, 4, RENAME_EXCHANGE | RENAME_WHITEOUT}}},

    {SYS_signalfd4,    {{not_ours, 0, EINVAL}}},
    {SYS_timerfd_gettime, {{not_ours, 0, EINVAL}}},
    {SYS_timerfd_settime, {{not_ours, 0, EINVAL}}},
    {SYS_epoll_ctl,    {{open_file, 0}, {open_file, 2}}},
    {SYS_epoll_wait,   {{epoll_set, 0}}},
    {SYS_epoll_pwait,  {{epoll_set, 0}}},
    {SYS_epoll_pwait2, {{epoll_set, 0}}},

    {SYS_wait4,  {{only_flags, 2, kWaitFlags}, {negatable_pid, 0}}},
    {SYS_waitid, {{only_flags, 3, kWaitFlags | WEXITED | WNOWAIT}}},
    {SYS_kill,   {{negatable_pid, 0}}},
    {SYS_tkill,  {{int_at_least, 0, 1}}},
    {SYS_tgkill, {{int_at_least, 0, 1}, {int_at_least, 1, 1}}},
};
// clang-format on

// By number: 1 plus the index in kSignatures.
constexpr auto kIndex = [] {
  std::array<uint8_t, kCallLimit> index{};
  for (size_t i = 0; i < std::size(kSignatures); i++) index[kSignatures[i].number] = i + 1;
  return index;
}();

}  // namespace

long check_arguments(const SyscallArgs& call) {
  const size_t place = static_cast<size_t>(call.number) < kCallLimit ? kIndex[call.number] : 0;
  if (place == 0) return 0;
  for (const Constraint& constraint : kSignatures[place - 1].constraints) {
    if (!constraint.test) break;
    AHEAD_PASS(constraint.test(&call.arguments[constraint.argument], constraint.parameter));
  }
  return 0;
}

}  // namespace ahead::run

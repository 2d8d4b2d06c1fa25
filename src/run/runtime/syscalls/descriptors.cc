#include <asm/ioctls.h>
#include <linux/close_range.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/sockios.h>
#include <poll.h>

#include "run/runtime/checkpoint/checkpoint.h"
#include "run/runtime/kernel/pointers.h"
#include "run/runtime/mm/mappings.h"
#include "run/runtime/syscalls/early_input.h"
#include "run/runtime/syscalls/epoll.h"
#include "run/runtime/syscalls/file_ops.h"
#include "run/runtime/syscalls/groups.h"
#include "run/runtime/syscalls/io.h"
#include "run/runtime/syscalls/locks.h"
#include "run/runtime/syscalls/offsets.h"
#include "run/runtime/syscalls/open.h"
#include "run/runtime/syscalls/pass.h"
#include "run/runtime/syscalls/pipes.h"
#include "run/runtime/syscalls/process_ids.h"
#include "run/runtime/syscalls/sessions.h"
#include "run/runtime/syscalls/status.h"
#include "run/runtime/syscalls/transfers.h"
#include "run/runtime/syscalls/unseen_descriptions.h"
#include "run/runtime/vfs/copied_output.h"
#include "run/runtime/vfs/effects.h"
#include "run/runtime/vfs/inherited.h"
#include "run/runtime/vfs/local.h"
#include "run/runtime/vfs/streams.h"
#include "run/state/mount_errors.h"

namespace ahead::run {
namespace {

using Kind = Descriptor::Kind;

constexpr int kDuplicateQuery = 1027,
              kCreatedQuery = 1028;  // fcntl commands of Linux 6.10 and 6.12
constexpr int kChangeableFlags = O_APPEND | O_NONBLOCK | O_NOATIME;

// `copy` makes the real descriptor.
long duplicate(int fd, bool cloexec, auto copy) {
  if (is_hidden(fd)) return -EBADF;
  if (!cloexec) AHEAD_PASS(hand_over_epoll(fd));
  if (Descriptor& what = descriptor(fd); what.is_ours() && !what.shared && what.dup_group == 0)
    what.dup_group = ++program().last_dup_group;
  Descriptor same = descriptor(fd);
  same.cloexec = cloexec;
  same.in_epoll = false;
  OwnedFd made(copy());
  AHEAD_PASS(made.get());
  forget(made.get());
  return install(made, same);
}

long set_cloexec(int fd, bool cloexec) {
  if (!cloexec) AHEAD_PASS(hand_over_epoll(fd));
  if (descriptor(fd) != Descriptor{}) descriptor(fd).cloexec = cloexec;
  return sys(SYS_fcntl, fd, F_SETFD, cloexec ? FD_CLOEXEC : 0);
}

// A duplicate does for /dev/stdout only until its flags are to differ. Go makes all that it opens
// nonblocking.
long set_flags(int fd, int flags) {
  const long now = descriptor(fd).was_reopened ? ops_of(fd).get_flags(fd) : flags;
  if (now >= 0 && (now ^ flags) & O_NONBLOCK) AHEAD_PASS(give_own_description(fd));
  return ops_of(fd).set_flags(fd, flags);
}

bool has_hung_up(int fd) {
  pollfd end{.fd = fd};
  return sys(SYS_poll, &end, 1, 0) > 0 && end.revents & POLLHUP;
}

// Asks whether two descriptors have one description, or whether open() created the file. The kernel
// only says whether it knows the question: for a file of ours it has a placeholder, or an unnamed
// file.
long answer_query(const SyscallArgs& call) {
  const long answer = call_now(call);
  const Descriptor& file = descriptor(static_cast<int>(call.arguments[0]));
  if (call.arguments[1] == kCreatedQuery)
    return file.is_ours() && answer >= 0 ? file.was_created : answer;
  const Descriptor& other = descriptor(static_cast<int>(call.arguments[2]));
  if (answer <= 0 || !file.is_ours() || &file == &other) return answer;
  return file.shared ? file.shared == other.shared
                     : file.dup_group && file.dup_group == other.dup_group;
}

// The kernel refuses to seal a file that is mapped for writing, and a checkpoint may still have a
// mapping that its process has dropped.
long add_seals(const SyscallArgs& call) {
  const long result = pass(call, "f", "fcntl");
  if (result != -EBUSY) return result;
  outlast_all_checkpoints("fcntl");
  return retry_on_restart([&] { return pass(call, "f", "fcntl"); });
}

// Whether the kernel would stop the process for changing that terminal.
bool is_in_background(int fd) {
  pid_t foreground = 0;
  return sys(SYS_ioctl, fd, TIOCGPGRP, &foreground) == 0 && foreground != sys(SYS_getpgid, 0);
}

// Whether it gives a terminal the modes or the size that it has, as readline does at each start.
bool changes_nothing(int fd, unsigned request, long argument) {
  const bool sets_modes = request == TCSETS || request == TCSETSW;
  if (sets_modes ? is_in_background(fd) : request != TIOCSWINSZ) return false;
  constexpr size_t kModesBytes = 36, kSizeBytes = 8;  // the kernel's termios and winsize
  char now[kModesBytes], wanted[kModesBytes];
  const size_t size = sets_modes ? kModesBytes : kSizeBytes;
  return take_bytes(wanted, reinterpret_cast<const void*>(argument), size) == 0 &&
         sys(SYS_ioctl, fd, sets_modes ? TCGETS : TIOCGWINSZ, now) == 0 &&
         memcmp(now, wanted, size) == 0;
}

// Licence checks and UUIDs take the machine's hardware address.
bool asks_about_interfaces(unsigned request) {
  constexpr unsigned kRequests[] = {SIOCGIFNAME,   SIOCGIFCONF,    SIOCGIFFLAGS,
                                    SIOCGIFADDR,   SIOCGIFBRDADDR, SIOCGIFNETMASK,
                                    SIOCGIFHWADDR, SIOCGIFINDEX,   SIOCGIFMTU};
  return std::ranges::count(kRequests, request) > 0;
}

bool only_asks(unsigned request) {
  constexpr unsigned kTcgets2 = 0x802c542a;
  for (const unsigned asking : {TCGETS, TIOCGWINSZ, TIOCOUTQ, FIONREAD, TIOCGETD}) {
    if (request == asking) return true;
  }
  return request == kTcgets2 || request == TIOCGPTN || request == TIOCGDEV;
}

}  // namespace

long sys_close(int fd) {
  if (is_hidden(fd)) return -EBADF;
  AHEAD_PASS(await_saving_before_close(fd));
  AHEAD_PASS(keep_in_epoll(fd));
  keep_for_other_threads(fd, fd);
  prepare_to_end_connection(fd);
  // A checkpoint that has died may have been told of a failed write in our stead. fsync tells
  // again.
  const Descriptor& file = descriptor(fd);
  const long saved = file.has_unsaved_writes ? sys(SYS_fsync, fd)
                     : file.may_write()      ? lost_stores_of(file)
                                             : 0;
  std::optional<MayWaitOnMount> waiting;
  if (is_inherited_from_share(file)) waiting.emplace();
  const long result = sys(SYS_close, fd);
  if (result != -EBADF) forget(fd);
  // What the job writes through such a descriptor does not count on the close to be saved.
  if (waiting && is_daemons_end(result)) return saved;
  return result < 0 || saved == -EINVAL ? result : saved;
}

long sys_close_range(unsigned first, unsigned last, unsigned flags) {
  if (first > last || flags & ~(CLOSE_RANGE_CLOEXEC | CLOSE_RANGE_UNSHARE)) return -EINVAL;
  flags &= CLOSE_RANGE_CLOEXEC;
  if (!flags) AHEAD_PASS(await_saving_before_exit());
  for (unsigned fd = first;
       !flags && fd <= last && fd < static_cast<unsigned>(program().descriptor_end); fd++)
    AHEAD_PASS(keep_in_epoll(static_cast<int>(fd)));
  if (!flags) keep_for_other_threads(first, last);
  if (first < kFirstHiddenFd)
    AHEAD_PASS(sys(SYS_close_range, first, std::min<unsigned>(last, kFirstHiddenFd - 1), flags));
  if (last >= kHiddenFdEnd)
    AHEAD_PASS(sys(SYS_close_range, std::max<unsigned>(first, kHiddenFdEnd), last, flags));
  for (unsigned fd = first; fd <= last && fd < static_cast<unsigned>(program().descriptor_end);
       fd++) {
    if (!flags) forget(fd);
    if (flags && descriptor(fd) != Descriptor{}) descriptor(fd).cloexec = true;
  }
  return 0;
}

long give_own_description(int fd) {
  if (!descriptor(fd).was_reopened) return 0;
  const long now = ops_of(fd).get_flags(fd);
  AHEAD_PASS(now);
  Path path;
  path.assign("/dev/fd/"), path.append(Decimal(fd));
  // With these flags sys_openat() makes no duplicate, and a FIFO's open waits for no partner.
  const bool is_pipe =
      descriptor(fd).kind == Descriptor::Kind::pipe || S_ISFIFO(descriptor(fd).stream_type);
  const int other = O_CLOEXEC | O_NOCTTY | (is_pipe || !(now & O_NONBLOCK) ? O_NONBLOCK : 0);
  const long fresh =
      sys_openat(AT_FDCWD, path.c_str(), static_cast<int>(now & O_ACCMODE) | other, 0);
  // A pipe whose readers have gone cannot be opened so, and no write to it blocks.
  if (fresh == -ENXIO) return descriptor(fd).was_reopened = false, 0;
  AHEAD_PASS(fresh);
  // A FIFO that is opened after its writers have gone would never give POLLHUP.
  if (is_pipe && has_hung_up(fd) && !has_hung_up(static_cast<int>(fresh))) {
    retry_on_restart([&] { return sys_close(static_cast<int>(fresh)); });
    return descriptor(fd).was_reopened = false, 0;
  }
  const int cloexec = descriptor(fd).cloexec ? O_CLOEXEC : 0;
  const long moved =
      retry_on_restart([&] { return sys_dup3(static_cast<int>(fresh), fd, cloexec); });
  retry_on_restart([&] { return sys_close(static_cast<int>(fresh)); });
  AHEAD_PASS(moved);
  return retry_on_restart([&] { return ops_of(fd).set_flags(fd, static_cast<int>(now)); });
}

long sys_dup(int fd) { return sys_fcntl(fd, F_DUPFD, 0); }

long sys_dup3(int fd, int as, int flags) {
  if (is_hidden(as)) return -EBADF;
  AHEAD_PASS(await_saving_before_close(as));
  AHEAD_PASS(keep_in_epoll(as));
  keep_for_other_threads(as, as);
  return duplicate(fd, flags & O_CLOEXEC, [&] { return sys(SYS_dup3, fd, as, flags); });
}

long sys_dup2(int fd, int as) {
  if (fd != as) return sys_dup3(fd, as, 0);
  AHEAD_PASS(sys_fcntl(fd, F_GETFD, 0));
  return fd;
}

long sys_fcntl(int fd, int command, long argument) {
  const SyscallArgs call = syscall_args(SYS_fcntl, fd, command, argument);
  if (is_hidden(fd)) return -EBADF;
  switch (command) {
    case F_DUPFD:
    case F_DUPFD_CLOEXEC:
      return duplicate(fd, command == F_DUPFD_CLOEXEC, [&] { return call_now(call); });
    case F_GETPIPE_SZ:
      return own_pipe(fd) ? get_pipe_size(fd) : call_now(call);
    case F_SETPIPE_SZ:
      return own_pipe(fd) ? set_pipe_size(fd, static_cast<unsigned>(argument))
                          : pass(call, "f", "fcntl");
    case F_GETFD:
      return call_now(call);
    case F_GET_SEALS:
      if (own_pipe(fd)) return -EINVAL;
      return is_placeholder(fd) ? pass(call, "f", "fcntl") : call_now(call);
    case F_SETFD:
      return set_cloexec(fd, argument & FD_CLOEXEC);
    case F_GETFL:
      return ops_of(fd).get_flags(fd);
    case F_SETFL:
      return set_flags(fd, static_cast<int>(argument));
    case F_GETLK:
    case F_OFD_GETLK:
    case F_SETLK:
    case F_SETLKW:
    case F_OFD_SETLK:
    case F_OFD_SETLKW:
      return ops_of(fd).lock_range(fd, command, reinterpret_cast<struct flock*>(argument));
    case F_ADD_SEALS:
      return add_seals(call);
    case F_SETLEASE:
    case F_NOTIFY:
      return ops_of(fd).watch(call);
    case kDuplicateQuery:
    case kCreatedQuery:
      return answer_query(call);
    case F_GETOWN:
    case F_GETOWN_EX:
    case F_SETOWN:
    case F_SETOWN_EX:
    case F_SETSIG:
      return signal_owner(fd, command, argument);
    default:
      return pass(call, "f", "fcntl");
  }
}

long FileOps::get_flags(int fd) const {
  return descriptor(fd).holds_output ? stream_flags(fd) : sys(SYS_fcntl, fd, F_GETFL);
}

long OwnOps::get_flags(int fd) const {
  const Descriptor& file = descriptor(fd);
  if (file.shared) {
    AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK {
      return file.shared->flagged.observe(actor()) ? 0 : need_checkpoint();
    }));
  }
  return file.flags();
}

long SeekableOps::get_flags(int fd) const {
  if (descriptor(fd).has_kernels_offset) return FileOps::get_flags(fd);
  const long flags = OwnOps::get_flags(fd);
  return flags < 0 || flags & O_PATH ? flags : flags | kLargeFile;
}

long FileOps::set_flags(int fd, int flags) const {
  Descriptor& file = descriptor(fd);
  if (file.flags() & O_PATH) return -EBADF;
  const long now = get_flags(fd);
  if (now < 0 || !((now ^ flags) & (kChangeableFlags | O_ASYNC | O_DIRECT)))
    return std::min(now, 0L);
  if (file.holds_output && flags == (now | O_APPEND) && !is_committed()) {
    if (const long held = hold_append_mode(fd, file); held != kMustWait) return held;
  }
  const SyscallArgs call = syscall_args(SYS_fcntl, fd, F_SETFL, flags);
  if (file.shared && !((now ^ flags) & O_ASYNC) && is_unseen_description(fd)) return call_now(call);
  AHEAD_PASS(pass(call, "", "fcntl"));
  if (file.kind == Kind::inherited)
    file.own.flags = (file.own.flags & ~O_APPEND) | (flags & O_APPEND);
  return 0;
}

long OwnOps::set_flags(int fd, int flags) const {
  Descriptor& file = descriptor(fd);
  if (file.flags() & O_PATH) return -EBADF;
  if (file.has_kernels_offset) return FileOps::set_flags(fd, flags);
  return run::set_flags(file, (file.flags() & ~kChangeableFlags) | (flags & kChangeableFlags));
}

long FileOps::control(int fd, unsigned request, long argument) const {
  const SyscallArgs call = syscall_args(SYS_ioctl, fd, request, argument);
  auto* number = reinterpret_cast<int*>(argument);
  if (is_inherited_from_share(descriptor(fd)))
    return request == FIONREAD ? pass(call, "f", "ioctl") : -ENOTTY;
  if (request == TIOCGPGRP || request == TIOCGSID) {
    AHEAD_PASS(call_now(call));
    *number = known_group(*number);
    return 0;
  }
  if (request == TIOCSPGRP && readable(number)) {
    const pid_t group = real_group(*number);
    // bash takes the terminal back after each subshell, though it has not given it away.
    if (pid_t foreground = 0; sys(SYS_ioctl, fd, TIOCGPGRP, &foreground) == 0 &&
                              foreground == group && group == sys(SYS_getpgid, 0))
      return 0;
    return pass(syscall_args(SYS_ioctl, fd, request, &group), "", "changing the process group");
  }
  if (request == TIOCSCTTY) return wait_until_committed("ioctl") ?: acquire_terminal(fd, argument);
  if (request == TIOCNOTTY && process().has_session_keeper) {
    AHEAD_PASS(pass(call, "", "ioctl"));
    return end_kept_session(), 0;
  }
  if (request == FIONREAD)
    AHEAD_PASS(await_held_streams() ?: order_look_for_news() ?: await_true_input(fd));
  // A sender asks this until it is 0, to learn that everything has been taken.
  if (request == TIOCOUTQ) AHEAD_PASS(await_shown_output());
  if (only_asks(request)) return call_now(call);
  if (asks_about_interfaces(request)) return order_look_for_news() ?: call_now(call);
  if (!is_committed() && changes_nothing(fd, request, argument)) return 0;
  // A terminal's new modes must not apply to earlier output.
  AHEAD_PASS(wait_until_committed("ioctl"));
  if (const long waited = await_backlog(fd); waited != -EAGAIN) AHEAD_PASS(waited);
  const long result = pass(call, "", "ioctl");
  return request == TCSBRK && result == 0 ? await_screen(fd) : result;  // which is tcdrain
}

long SeekableOps::control(int fd, unsigned request, long argument) const {
  if (request == FS_IOC_FIEMAP) return -EOPNOTSUPP;  // on which `cp` and `filefrag` fall back
  if (request != FIONREAD && request != FIGETBSZ && request != FIOQSIZE) return -ENOTTY;
  if (request == FIGETBSZ) return give(reinterpret_cast<int*>(argument), static_cast<int>(kPage));
  uint64_t offset;
  struct stat status;
  AHEAD_PASS(current_offset(fd, offset));
  AHEAD_PASS(sys_fstat(fd, &status));
  if (request == FIOQSIZE) return give(reinterpret_cast<off_t*>(argument), status.st_blocks * 512);
  return give(reinterpret_cast<int*>(argument), static_cast<int>(status.st_size - offset));
}

long sys_ioctl(int fd, unsigned request, long argument) {
  auto* number = reinterpret_cast<int*>(argument);
  if (is_hidden(fd)) return -EBADF;
  if (request == FIOCLEX || request == FIONCLEX) return set_cloexec(fd, request == FIOCLEX);
  if (request == FIONBIO) {
    const long flags = ops_of(fd).get_flags(fd);
    AHEAD_PASS(flags);
    if (!readable(number)) return -EFAULT;
    return set_flags(fd, static_cast<int>(*number ? flags | O_NONBLOCK : flags & ~O_NONBLOCK));
  }
  if (request == FICLONE || request == FICLONERANGE) return -EOPNOTSUPP;
  return ops_of(fd).control(fd, request, argument);
}

}  // namespace ahead::run

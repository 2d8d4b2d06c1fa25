#include "run/runtime/kernel/spare_descriptors.h"

#include <linux/capability.h>

#include "run/runtime/kernel/kept_limits.h"
#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/program.h"
#include "run/runtime/kernel/waiting.h"

namespace ahead::run {
namespace {

bool is_spare(long fd) { return fd >= kFirstSegmentFd && fd < kHiddenFdEnd; }
bool& borrowed(long fd) { return program().is_segment_fd_borrowed[fd - kFirstSegmentFd]; }

// So that the program never gets the number.
void fill_place(long fd) { sys(SYS_dup3, kPlaceholderFd, fd, 0); }

// Or a rollback would take the raised limit for an outsider's. A parked clone's is nobody's.
void publish_lower_limit(std::optional<rlim_t> limit) {
  Process* const me = program().process;
  if (me && me->real_pid == sys(SYS_getpid)) me->own_settings.lower_file_limit = limit;
}

bool may_raise_hard_limits() {
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3};
  __user_cap_data_struct held[_LINUX_CAPABILITY_U32S_3];
  // A capability in a user namespace does not count, and the first namespace has this inode.
  constexpr ino_t kFirstUserNamespace = 0xeffffffd;
  struct stat users;
  return sys(SYS_capget, &header, held) == 0 && held[0].effective & CAP_TO_MASK(CAP_SYS_RESOURCE) &&
         (sys(SYS_stat, "/proc/self/ns/user", &users) < 0 || users.st_ino == kFirstUserNamespace);
}

}  // namespace

RaisedFileLimit::RaisedFileLimit() {
  sys(SYS_getrlimit, RLIMIT_NOFILE, &original_);
  const rlimit raised{original_.rlim_max, original_.rlim_max};
  if (original_.rlim_cur == original_.rlim_max) return;
  publish_lower_limit(original_.rlim_cur);
  sys(SYS_setrlimit, RLIMIT_NOFILE, &raised);
}

RaisedFileLimit::~RaisedFileLimit() {
  if (original_.rlim_cur == original_.rlim_max) return;
  sys(SYS_setrlimit, RLIMIT_NOFILE, &original_);
  publish_lower_limit(std::nullopt);
}

SpareNumbers::SpareNumbers() {
  for (int fd = kFirstSegmentFd; fd < kHiddenFdEnd; fd++) {
    if (borrowed(fd)) continue;
    program().segments[fd - kFirstSegmentFd].reset();
    sys(SYS_close, fd);
  }
}

SpareNumbers::~SpareNumbers() {
  for (int fd = kFirstSegmentFd; fd < kHiddenFdEnd; fd++) {
    if (!borrowed(fd)) fill_place(fd);
  }
}

long SpareNumbers::keep(long made) {
  AHEAD_PASS(made);
  // A place stays taken through execve.
  if (is_spare(made)) return sys(SYS_fcntl, made, F_SETFD, 0), borrowed(made) = true, made;
  const OwnedFd elsewhere(made);
  for (int fd = kFirstSegmentFd; fd < kHiddenFdEnd; fd++) {
    if (sys(SYS_fcntl, fd, F_GETFD) < 0 && sys(SYS_dup3, made, fd, 0) >= 0)
      return borrowed(fd) = true, fd;
  }
  return -EMFILE;
}

bool is_borrowed(long fd) { return is_spare(fd) && borrowed(fd); }

void borrow_again(long fd) { borrowed(fd) = true; }

long close_own(long fd) {
  const long result = sys(SYS_close, fd);
  if (!is_borrowed(fd)) return result;
  const RaisedFileLimit limit;
  fill_place(fd);
  borrowed(fd) = false;
  return result;
}

long replace_descriptor(int fd, long real, bool cloexec) {
  const auto replace = [&] { return sys(SYS_dup3, real, fd, cloexec ? O_CLOEXEC : 0); };
  if (const long result = replace(); result != -EBADF) return result;
  const RaisedFileLimit limit;
  return replace();
}

long change_file_limit(const rlimit* wanted, rlimit* before) {
  if (wanted && !readable(wanted)) return -EFAULT;
  rlimit old;
  AHEAD_PASS(sys(SYS_getrlimit, RLIMIT_NOFILE, &old));
  const rlim_t least = std::min<rlim_t>(old.rlim_max, kHiddenFdEnd);
  old = limit_for_program(RLIMIT_NOFILE, old, process().limits);
  if (wanted) {
    const rlimit asked = *wanted, real{asked.rlim_cur, std::max(asked.rlim_max, least)};
    if (asked.rlim_cur > asked.rlim_max) return -EINVAL;
    if (asked.rlim_max > old.rlim_max && !may_raise_hard_limits()) return -EPERM;
    AHEAD_PASS(await_verdict());
    AHEAD_PASS(sys(SYS_setrlimit, RLIMIT_NOFILE, &real));
    process().limits.hard_files =
        asked.rlim_max < real.rlim_max ? std::optional(asked.rlim_max) : std::nullopt;
  }
  return give_if_wanted(before, old);
}

}  // namespace ahead::run

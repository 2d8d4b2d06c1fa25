#include "run/runtime/loader/first.h"

#include <asm/termbits.h>
#include <dirent.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include "run/runtime/checkpoint/checkpoint.h"
#include "run/runtime/kernel/core_limit.h"
#include "run/runtime/syscalls/limits.h"
#include "run/runtime/syscalls/open.h"
#include "run/runtime/syscalls/table.h"
#include "run/runtime/vfs/cwd.h"
#include "run/state/probes.h"

namespace ahead::run {
namespace {

using Kind = Descriptor::Kind;

// Output is held by inode, and one inode can stand for many devices or eventfds.
bool can_hold_output(int fd, const struct stat& status) {
  if (!S_ISCHR(status.st_mode))
    return S_ISREG(status.st_mode) || S_ISFIFO(status.st_mode) || S_ISSOCK(status.st_mode);
  constexpr dev_t kTerminalMasters = 5 << 8 | 2;
  termios settings;
  return status.st_rdev != kTerminalMasters && sys(SYS_ioctl, fd, TCGETS, &settings) == 0;
}

// Left to the mount, a folder would not show the job's changes, and each fstat of the log in `ahead
// run make > log` would take a round trip.
void adopt_from_share(int fd, Descriptor& adopted) {
  adopted.kind = Kind::share;
  adopted.ino = Ino{adopted.id.inode};
  if (!adopted.is_folder) adopted.own.offset = sys(SYS_lseek, fd, 0, SEEK_CUR);
  adopted.own.follows_end = !adopted.is_folder && jobs_appending_to(fd) > 0;
  if (adopted.own.follows_end) adopted.own.flags &= ~O_APPEND;
  sys(SYS_dup3, kPlaceholderFd, fd, 0);
  const JobLock lock;
  for (int other = 0; other < fd && !adopted.shared && !adopted.is_folder; other++) {
    const Descriptor& earlier = descriptor(other);
    // Others may be moving a common log's offset.
    const bool alike =
        earlier.own == adopted.own || (earlier.own.follows_end && adopted.own.follows_end &&
                                       earlier.own.flags == adopted.own.flags);
    if (earlier.ino == adopted.ino && alike) adopted.shared = earlier.shared;
  }
  if (adopted.shared || adopted.is_folder) return;
  share_description(adopted);
  adopted.shared->holders++;  // for whoever started the job
  job().inherited_outputs[job().inherited_output_count++] = {fd, adopted.own.offset, adopted.ino,
                                                             adopted.shared};
}

void adopt(int fd) {
  struct statx status;
  if (sys(SYS_statx, fd, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO, &status) <
      0)
    return;
  const auto device = [](uint64_t major, uint64_t minor) {
    return (minor & 0xff) | major << 8 | (minor & ~0xff) << 12;
  };
  const struct stat brief {
    .st_mode = status.stx_mode, .st_rdev = device(status.stx_rdev_major, status.stx_rdev_minor)
  };
  Descriptor adopted{.kind = kind_of(brief) == Kind::harmless ? Kind::harmless : Kind::inherited,
                     .is_folder = S_ISDIR(status.stx_mode),
                     .own = {.flags = static_cast<int>(sys(SYS_fcntl, fd, F_GETFL))},
                     .id = {device(status.stx_dev_major, status.stx_dev_minor), status.stx_ino}};
  const bool is_output = S_ISREG(status.stx_mode) && adopted.may_write() &&
                         job().inherited_output_count < kMaxInheritedOutputs;
  const bool in_share = adopted.id.device == job().settings.device;
  if (in_share && (is_output || adopted.is_folder)) {
    adopt_from_share(fd, adopted);
  } else if (adopted.is_folder) {
    adopted.kind = Kind::local;
  } else {
    adopted.holds_output = can_hold_output(fd, brief);
    adopted.is_standard = adopted.holds_output && (fd == STDOUT_FILENO || fd == STDERR_FILENO);
    adopted.stream_type = status.stx_mode & S_IFMT;
  }
  OwnedFd kept(fd);
  install(kept, adopted);
}

void adopt_descriptors() {
  const OwnedFd list(sys(SYS_open, "/proc/self/fd", O_RDONLY | O_DIRECTORY));
  alignas(dirent64) char buffer[4096];
  for (long got; (got = sys(SYS_getdents64, list.get(), buffer, sizeof buffer)) > 0;) {
    for (long at = 0; at < got;) {
      const auto* entry = reinterpret_cast<const dirent64*>(buffer + at);
      at += entry->d_reclen;
      const int fd = static_cast<int>(parse_decimal(entry->d_name).value_or(list.get()));
      if (fd != list.get() && !is_hidden(fd)) adopt(fd);
    }
  }
}

// The kernel knows which folder it is, so this takes neither a guess nor a round trip.
void adopt_cwd() {
  struct statx status;
  if (sys(SYS_statx, AT_FDCWD, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status) < 0) {
    die("the current folder is gone from the share");
  }
  get_cwd(program().cwd_path);
  program().cwd = Ino{status.stx_ino};
  std::string_view path = program().cwd_path.text();
  if (!strip_mount(path)) program().cwd_mount = mount_holding(path);
  sys(SYS_chdir, "/");
}

std::string_view search_path(const char** environment) {
  for (; *environment; environment++) {
    const std::string_view entry = *environment;
    if (entry.starts_with("PATH=")) return entry.substr(5);
  }
  return "/usr/local/bin:/usr/bin:/bin";
}

long execute(const char* path, const InitialStack& stack) {
  const auto run = [&](const char* file, const char** arguments) {
    return retry_on_restart(
        [&] { return sys_execveat(AT_FDCWD, file, arguments, stack.environment, 0); });
  };
  const long error = run(path, stack.arguments + 1);
  if (error != -ENOEXEC) return error;
  stack.arguments[1] = path;  // a script without "#!"
  return run(stack.arguments[0] = "/bin/sh", stack.arguments);
}

// As execvp does.
long search_and_execute(const char* command, const InitialStack& stack) {
  if (std::string_view(command).find('/') != std::string_view::npos) return execute(command, stack);
  long error = -ENOENT;
  for (std::string_view folders = search_path(stack.environment);;) {
    const std::string_view folder = folders.substr(0, folders.find(':'));
    Path path;
    if (path.assign(folder.empty() ? "." : folder) && path.append("/") && path.append(command)) {
      const long result = execute(path.c_str(), stack);
      if (result != -ENOENT && result != -ENOTDIR) error = result;
    }
    if (folder.size() == folders.size()) return error;
    folders.remove_prefix(folder.size() + 1);
  }
}

}  // namespace

void start_first_program(const InitialStack& stack) {
  Program& mine = program();
  mine.umask = static_cast<mode_t>(sys(SYS_umask, 0));
  sys(SYS_umask, mine.umask);
  take_over_core_limit();
  learn_size_limit();
  adopt_descriptors();
  if (install_filter() < 0)
    die("this kernel does not allow seccomp filters; use `ahead run --wait`");
  checkpoint_in_advance(true);

  adopt_cwd();

  probe::command_starting();
  const char* command = stack.arguments[1];
  const long error = search_and_execute(command, stack);
  complain(command, error == -ENOENT   ? ": command not found"
                    : error == -EACCES ? ": permission denied"
                                       : ": cannot be run");
  sys(SYS_exit_group, error == -ENOENT ? 127 : 126);
  __builtin_unreachable();
}

}  // namespace ahead::run

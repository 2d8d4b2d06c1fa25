#include "run/runtime/loader/first.h"
#include "fs/snapshot.h"

#include <unistd.h>

#include "run/runtime/checkpoint/checkpoint.h"
#include "run/runtime/kernel/core_limit.h"
#include "run/runtime/kernel/folder_reader.h"
#include "run/runtime/mm/table.h"
#include "run/runtime/syscalls/limits.h"
#include "run/runtime/syscalls/open.h"
#include "run/runtime/syscalls/table.h"
#include "run/runtime/vfs/cwd.h"
#include "run/runtime/vfs/inherited.h"
#include "run/runtime/vfs/snapshots.h"
#include "run/state/probes.h"

namespace ahead::run {
namespace {

using Kind = Descriptor::Kind;

// A folder is the job's own, so that paths can start there, but for its offset.
void adopt(int fd) {
  struct stat status;
  if (stat_without_asking(fd, status) < 0) return;
  const Kind kind = kind_of(status);
  if (kind != Kind::harmless && !S_ISDIR(status.st_mode))
    return adopt_inherited(fd, fd == STDOUT_FILENO || fd == STDERR_FILENO);
  Descriptor adopted{.kind = kind,
                     .is_folder = S_ISDIR(status.st_mode),
                     .has_kernels_offset = S_ISDIR(status.st_mode),
                     .own = {.flags = static_cast<int>(sys(SYS_fcntl, fd, F_GETFL))},
                     .id = FileId::of(status)};
  if (adopted.is_folder && job().settings.is_on_share(adopted.id)) {
    adopted.kind = Kind::share;
    adopted.ino = Ino{status.st_ino};
    adopted.has_kernels_flock = true;
  }
  OwnedFd kept(fd);
  install(kept, adopted);
}

void adopt_descriptors() {
  FolderReader list("/proc/self/fd");
  while (const char* name = list.next()) {
    const int fd = static_cast<int>(parse_decimal(name).value_or(list.fd()));
    if (fd != list.fd() && !is_hidden(fd)) adopt(fd);
  }
}

// The kernel knows which folder it is, so this takes neither a guess nor a round trip.
void adopt_cwd() {
  struct statx status;
  if (sys(SYS_statx, AT_FDCWD, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO | STATX_MNT_ID,
          &status) < 0) {
    die("the current folder is gone from the share");
  }
  if (!job().settings.is_on_share({device_number(status.stx_dev_major, status.stx_dev_minor)}))
    return;
  get_cwd(program().cwd_path);
  job().first_cwd = program().cwd = Ino{status.stx_ino};
  job().first_cwd_path.assign(program().cwd_path.text());
  std::string_view path = program().cwd_path.text();
  if (!strip_mount(path, {})) program().cwd_mount = mount_holding(path, status.stx_mnt_id);
}

void leave_real_cwd() {
  if (program().cwd == Ino::none) return;
  if (is_frozen(program().cwd)) {
    // Only the mount knows which snapshot the kernel's folder is in.
    const auto guess = [] { return guess_snapshot_id(program().cwd, program().cwd_snapshot_id); };
    if (retry_on_restart(guess) < 0 || sys(SYS_access, ".", F_OK) == -ESTALE)
      die("the current folder is in a snapshot that has been deleted");
  }
  sys(SYS_chdir, "/");
}

void tell_open_file_places() {
  const auto at = [](const auto& member) { return reinterpret_cast<uintptr_t>(&member); };
  const Program& mine = program();
  const JobLock lock;
  job().open_file_places = {
      .descriptors = {at(mine.descriptor_end), at(mine.descriptors[0].ino), sizeof(Descriptor),
                      at(mine.descriptors[0].own.flags), O_ACCMODE},
      .mappings_at = at(mine.mappings),
      .mappings = MappingTable::ino_table(),
      .cwd_at = at(mine.cwd),
      .executable_at = at(mine.executable.ino),
      .cwd_path_at = at(mine.cwd_path.bytes)};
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
  tell_open_file_places();
  if (install_filter() < 0)
    die("this kernel does not allow seccomp filters; use `ahead run --wait`");
  // A rollback to the checkpoint may find the kernel's folder on a mount that has died since.
  adopt_cwd();
  checkpoint_in_advance(true);
  leave_real_cwd();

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

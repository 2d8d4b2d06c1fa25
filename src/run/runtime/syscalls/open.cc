#include "run/runtime/syscalls/open.h"

#include <unistd.h>

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/mm/access.h"
#include "run/runtime/mm/mappings.h"
#include "run/runtime/syscalls/fifos.h"
#include "run/runtime/syscalls/mount_writers.h"
#include "run/runtime/syscalls/offsets.h"
#include "run/runtime/syscalls/pipes.h"
#include "run/runtime/syscalls/terminals.h"
#include "run/runtime/vfs/early_waits.h"
#include "run/runtime/vfs/file_names.h"
#include "run/runtime/vfs/local.h"
#include "run/runtime/vfs/mount_rule.h"
#include "run/runtime/vfs/mutate.h"
#include "run/runtime/vfs/other_processes.h"
#include "run/runtime/vfs/proc_view.h"
#include "run/runtime/vfs/protections.h"
#include "run/runtime/vfs/running_programs.h"
#include "run/runtime/vfs/snapshots.h"
#include "run/runtime/vfs/streams.h"

namespace ahead::run {
namespace {

using Kind = Descriptor::Kind;

constexpr dev_t device(unsigned major, unsigned minor) { return major << 8 | minor; }

bool writes(int flags) { return (flags & O_ACCMODE) != O_RDONLY; }
bool is_unnamed(int flags) { return (flags & O_TMPFILE) == O_TMPFILE; }

// As mkstemp and tmpfile make them.
bool is_scratch(int flags, mode_t mode) {
  return (flags & O_ACCMODE) == O_RDWR && flags & O_EXCL && mode == (S_IRUSR | S_IWUSR);
}

long make_placeholder(int flags) {
  return sys(SYS_fcntl, kPlaceholderFd, flags & O_CLOEXEC ? F_DUPFD_CLOEXEC : F_DUPFD, 0);
}

long install_shared(OwnedFd& placeholder, SharedFile file, bool is_folder, int flags) {
  constexpr int kOnlyForOpen =
      O_CLOEXEC | O_CREAT | O_EXCL | O_TRUNC | O_NOCTTY | O_TMPFILE | O_NOFOLLOW | O_DIRECT;
  uint32_t snapshot_id;
  AHEAD_PASS(guess_snapshot_id(file.ino, snapshot_id));
  AHEAD_PASS(await_verdict());
  if (program().listing.folder == file.ino) program().listing.folder = Ino::none;
  return install(placeholder, {.kind = Kind::share,
                               .cloexec = (flags & O_CLOEXEC) != 0,
                               .is_folder = is_folder,
                               .awaits_name = is_unnamed(flags) && !(flags & O_EXCL),
                               .mount = file.mount,
                               .earlier_losses = job().lost_stores.count,
                               .own = {.flags = flags & ~kOnlyForOpen},
                               .ino = file.ino,
                               .folder = file.folder,
                               .name = file.name,
                               .snapshot_id = snapshot_id});
}

// As in /proc and /sys, whose file systems have no blocks.
bool is_control_file(const Target& target) {
  const struct stat& status = target.status;
  const bool has_device = (status.st_dev >> 8 & 0xfff) != 0;
  if (target.in_share || target.held || target.fd >= 0 || has_device || status.st_blocks > 0)
    return false;
  const OwnedFd file(open_own(target.base, target.path, O_PATH));
  struct statfs system;
  return S_ISREG(status.st_mode) && sys(SYS_fstatfs, file.get(), &system) == 0 &&
         system.f_blocks == 0;
}

// Whether it is /dev/tty, or the pseudo-terminal that the job was started on, so that one more open
// changes nothing for anybody. Node and zsh open theirs again as they start.
bool is_terminal_that_is_open(const struct stat& status, int flags) {
  constexpr dev_t kPseudoTerminals = 136;
  if (!S_ISCHR(status.st_mode)) return false;
  if (status.st_rdev == device(5, 0)) return true;
  if ((status.st_rdev >> 8 & 0xfff) != kPseudoTerminals || !(flags & O_NOCTTY)) return false;
  return std::ranges::any_of(std::array{0, 1, 2}, [&](int fd) {
    struct stat open;
    return descriptor(fd).kind == Kind::inherited && stat_without_asking(fd, open) == 0 &&
           FileId::of(open) == FileId::of(status);
  });
}

// A JVM rewrites this as it starts. A checkpoint keeps the value that it had.
bool is_own_core_filter(const Target& target) {
  return target.proc.is_text() && target.proc.pid == process().pid &&
         std::string_view(target.path).ends_with("/coredump_filter");
}

// A FIFO, a device, or a control file: even opening it can be seen.
long open_outside(Target& target, int flags, mode_t mode) {
  const bool is_fifo = S_ISFIFO(target.in_share ? target.inode.mode : target.status.st_mode);
  const long needs_kernel = is_fifo && flags & O_CREAT ? might_refuse_to_create(target) : 0;
  AHEAD_PASS(needs_kernel);
  if (const long own = is_fifo && !needs_kernel ? open_own_fifo(target, flags) : kUseMount;
      own != kUseMount)
    return own;
  target.use_mount();
  AHEAD_PASS(wait_until_files_committed("opening a FIFO or device"));
  program().touches_outside = true;
  if (is_control_file(target)) program().note_untracked_state();
  OwnedFd opened(call_outside(syscall_args(SYS_openat, target.base, target.path, flags, mode)));
  return is_fifo ? count_holders(opened.keep(), flags & O_CLOEXEC, true) : install(opened, {});
}

// See holds_local_locks().
long create_on_mount(OwnedFd& placeholder, Target& target, int flags, mode_t mode) {
  target.use_mount();
  AHEAD_PASS(wait_until_files_committed("a lock that would end with its process"));
  const MayWaitOnMount waiting;
  const OwnedFd made(change_once(target.folder, [&] {
    return open_own([&] {
      return sys(SYS_openat, target.base, target.path, O_RDONLY | O_CREAT | O_EXCL | O_CLOEXEC,
                 mode);
    });
  }));
  if (made.get() == -EEXIST && !(flags & O_EXCL)) return kRestart;
  AHEAD_PASS(made.get());
  struct stat status;
  AHEAD_PASS(stat_without_asking(static_cast<int>(made.get()), status));
  return install_shared(placeholder, note_created(target, Ino{status.st_ino}), false, flags);
}

long create_shared(Target& target, int flags, mode_t mode) {
  if (writes(flags)) AHEAD_PASS(start_writing_mount(target.mount));
  if (is_read_only(target.mount)) return -EROFS;
  OwnedFd placeholder(make_placeholder(flags));
  AHEAD_PASS(placeholder.get());
  if (holds_local_locks() && !is_unnamed(flags))
    return create_on_mount(placeholder, target, flags, mode);
  Mutation create{.verb = Verb::create,
                  .folder = is_unnamed(flags) ? target.inode.ino : target.folder,
                  .name = is_unnamed(flags) ? "" : target.name,
                  .mode = S_IFREG | (mode & 07777)};
  create = under_umask(create, program().umask);
  const long result = mutate(create, true);
  // Another process of the job has just made it.
  if (result == -EEXIST && !(flags & O_EXCL)) return kRestart;
  AHEAD_PASS(result);
  if (is_scratch(flags, mode)) {
    const JobLock lock;
    job().journal.scratch_file = create.ino;
  }
  return install_shared(placeholder,
                        is_unnamed(flags) ? SharedFile{create.ino, create.folder, target.mount}
                                          : note_created(target, create.ino),
                        false, flags);
}

// The job's earlier writes to such a file are the mount's, and must come first.
long truncate_through_mount(Ino ino) {
  AHEAD_PASS(wait_until_files_committed("a mapped file"));
  Path path;
  set_path_by_inode(path, ino);
  return change_once(ino,
                     [&] { return call_on_files(syscall_args(SYS_truncate, path.c_str(), 0)); });
}

long open_in_share(Target& target, int flags, mode_t mode) {
  if (!target.present || is_unnamed(flags)) return create_shared(target, flags, mode);
  if (flags & O_PATH) return open_shared(target, flags);
  const Inode& inode = target.inode;
  if (inode.is_symlink()) return -ELOOP;
  if (inode.is_folder() && (writes(flags) || flags & (O_CREAT | O_TRUNC))) return -EISDIR;
  if (!inode.is_folder() && !inode.is_file()) return open_outside(target, flags, mode);
  if (writes(flags)) AHEAD_PASS(start_writing_mount(target.mount));
  const int reading = (flags & O_ACCMODE) == O_WRONLY ? 0 : R_OK;
  AHEAD_PASS(require(reading | (writes(flags) || flags & O_TRUNC ? W_OK : 0), target));
  const long needs_kernel = flags & O_CREAT ? might_refuse_to_create(target) : 0;
  AHEAD_PASS(needs_kernel);
  if (needs_kernel) AHEAD_PASS(check_creation_on_mount(target, flags, mode));
  // It may be the job's standard output, whose status the kernel would now bring up to date.
  if (job().overlay.is_mapped(inode.ino)) job().has_output_on_share = true;
  if (!(flags & O_TRUNC)) return catch_up_mapped_file(inode) ?: open_shared(target, flags);

  OwnedFd placeholder(make_placeholder(flags));
  AHEAD_PASS(placeholder.get());
  Mutation truncate{.verb = Verb::resize, .ino = inode.ino};
  AHEAD_PASS(job().overlay.is_paged(inode.ino) || holds_local_locks()
                 ? truncate_through_mount(inode.ino)
                 : mutate(truncate, true));
  return install_shared(placeholder, note_opened(target), false, flags);
}

// Whether a duplicate will do for /dev/stdout or its like, which could not be opened a second time
// without the world's knowing.
bool is_as_good_as_new(const Target& target, int flags) {
  const Descriptor& open = descriptor(target.fd);
  if (open.kind != Kind::pipe && open.kind != Kind::inherited) return false;
  if ((flags ^ open.flags()) & O_NONBLOCK || S_ISSOCK(target.status.st_mode)) return false;
  if (open.kind == Kind::pipe && open.shared->pipe->kind == Pipe::Kind::fifo) return false;
  // A file gets a new offset, which matters unless both append, and `>/dev/stderr` truncates it.
  const bool only_appends =
      (flags & (O_ACCMODE | O_TRUNC)) == O_WRONLY && flags & open.flags() & O_APPEND;
  if (S_ISREG(target.status.st_mode) && !only_appends) return false;
  // A shell passes it on. Any other program may well poll it, or give it flags of its own.
  if (flags & O_CLOEXEC && S_ISFIFO(target.status.st_mode)) return false;
  if ((flags & O_ACCMODE) == O_RDWR && !open.may_read()) return false;
  return writes(flags) ? open.may_write() : open.may_read();
}

// Whether the open would show how $TMPDIR is guarded, as when du or rm -r descends to it from
// above. Its place cannot be listed, and one name on the way is a link.
[[gnu::noinline]] bool meets_guard(const Target& target, int flags) {
  const bool is_link = S_ISLNK(target.status.st_mode);
  const bool lists = target.is_folder() && !(target.status.st_mode & S_IRUSR) && !(flags & O_PATH);
  if (job().local.temp_state == TempState::open || !(is_link || lists)) return false;
  Path guard = job().settings.shown_folder;
  if (lists) drop_last_name(guard);
  struct stat status;
  return sys(SYS_newfstatat, AT_FDCWD, guard.c_str(), &status, AT_SYMLINK_NOFOLLOW) == 0 &&
         FileId::of(status) == FileId::of(target.status);
}

// Unless a duplicate will do, the pipe turns real. The borrowed end must not keep the lowest free
// number, which is for the program.
long prepare_to_reopen_pipe(Target& target, int flags) {
  if (target.fd >= 0) {
    target.anchor.reset(-1);
    const bool is_duplicated =
        !(flags & O_PATH) && !S_ISLNK(target.status.st_mode) && is_as_good_as_new(target, flags);
    return is_duplicated ? 0 : make_pipe_real(target.fd) ?: kRestart;
  }
  AHEAD_PASS(make_anothers_pipe_real(target.pipe_behind_placeholder));
  if (!is_borrowed(target.anchor.get())) {
    const SpareNumbers numbers;
    target.anchor.reset(SpareNumbers::keep(target.anchor.keep()));
  }
  AHEAD_PASS(target.anchor.get());
  set_path_by_descriptor(target.buffers[0], static_cast<int>(target.anchor.get()));
  target.given = target.path = target.buffers[0].c_str();
  return 0;
}

long open_on_disk(Target& target, int flags, mode_t mode) {
  if (!target.present)
    return open_with_early_wait(target, flags,
                                [&] { return create_local_file(target, flags, mode); });
  if (target.pipe_behind_placeholder) AHEAD_PASS(prepare_to_reopen_pipe(target, flags));
  // This brings the descriptor's own word up to date.
  if (S_ISREG(descriptor(target.fd).stream_type)) AHEAD_PASS(stream_flags(target.fd));
  if (target.fd >= 0 && is_as_good_as_new(target, flags)) {
    const long copy = sys_fcntl(target.fd, flags & O_CLOEXEC ? F_DUPFD_CLOEXEC : F_DUPFD, 0);
    if (copy >= 0)
      descriptor(static_cast<int>(copy)).was_reopened = !S_ISREG(target.status.st_mode);
    return copy;
  }
  if (is_unnamed(flags)) return create_unnamed_local_file(target, flags, mode);
  if (flags & (O_CREAT | O_TRUNC) && target.is_folder()) return -EISDIR;
  // glibc opens a locale's LC_MESSAGES as if it were a file, and then calls fstat. To find the path
  // for that look would be the process's first use of /proc, which is dear to set up and to reap.
  if (target.is_folder() && target.zone == Zone::system && !(flags & (O_DIRECTORY | O_PATH)))
    AHEAD_PASS(note_look_at_content(target));
  const Kind kind =
      flags & O_PATH || S_ISLNK(target.status.st_mode) ? Kind::local : kind_of(target.status);
  if (kind == Kind::local && !(writes(flags) && is_control_file(target)))
    return open_with_early_wait(target, flags,
                                [&] { return open_local_file(target, flags, mode); });

  if (const long own = kind == Kind::outside ? open_own_terminal(target, flags) : kUseMount;
      own != kUseMount)
    return own;
  const bool is_unseen =
      is_terminal_that_is_open(target.status, flags) || is_own_core_filter(target);
  if (is_own_core_filter(target)) program().note_untracked_state();
  if (kind != Kind::harmless && !is_unseen) return open_outside(target, flags, mode);
  AHEAD_PASS(await_verdict());
  OwnedFd opened(sys(SYS_openat, target.base, target.path, flags, mode));
  if (is_unseen) return count_holders(opened.keep(), flags & O_CLOEXEC, false);
  return install(opened, {.kind = kind, .cloexec = (flags & O_CLOEXEC) != 0});
}

}  // namespace

Kind kind_of(const struct stat& status) {
  if (S_ISREG(status.st_mode) || S_ISDIR(status.st_mode)) return Kind::local;
  // Null, zero, full, random and urandom, of the memory devices.
  constexpr unsigned kHarmless = 1 << 3 | 1 << 5 | 1 << 7 | 1 << 8 | 1 << 9;
  const uint64_t minor = status.st_rdev - device(1, 0);
  return S_ISCHR(status.st_mode) && minor < 16 && kHarmless >> minor & 1 ? Kind::harmless
                                                                         : Kind::outside;
}

long open_shared(const Target& target, int flags) {
  OwnedFd placeholder(make_placeholder(flags));
  return install_shared(placeholder, note_opened(target), target.inode.is_folder(), flags);
}

static long open_path(int base, const char* path, int flags, mode_t mode) {
  if (flags & O_PATH) flags &= O_PATH | O_CLOEXEC | O_DIRECTORY | O_NOFOLLOW;
  if (is_unnamed(flags) && (!writes(flags) || flags & O_CREAT)) return -EINVAL;
  if (flags & O_CREAT && flags & O_DIRECTORY) return -EINVAL;
  const bool exclusive = flags & O_CREAT && flags & O_EXCL;
  Target target;
  if (flags & O_CREAT && steady_text(path, target.original).value_or("").ends_with('/'))
    return resolve_name(base, path, target) ?: -EISDIR;
  const Follow follow = flags & O_NOFOLLOW || exclusive ? Follow::no
                        : flags & O_CREAT               ? Follow::to_create
                                                        : Follow::yes;
  target.notes_folder_names = flags & O_DIRECTORY;
  target.needs_only_status = true;
  AHEAD_PASS(resolve(base, path, follow, target));
  // It has turned out to be a folder, which the program may enter.
  if (target.in_share && target.present && target.is_folder() &&
      !(flags & (O_DIRECTORY | O_CREAT))) {
    const long fd = sys_openat(base, path, flags | O_DIRECTORY, mode);
    return fd == -ENOTDIR ? kRestart : fd;
  }
  if (flags & O_CREAT && target.ends_in_slash) return -EISDIR;
  if (target.present && exclusive) return -EEXIST;
  if (!target.present && !(flags & O_CREAT)) return -ENOENT;
  if (target.present && !target.in_share && meets_guard(target, flags))
    return open_temp_folder() ?: kRestart;
  if (target.present && flags & O_DIRECTORY && !target.is_folder()) return -ENOTDIR;
  if (target.proc.kind == ProcName::Kind::withheld && !(flags & O_PATH)) return -EACCES;
  const bool creates = !target.present;
  if (!creates && (writes(flags) || flags & O_TRUNC)) AHEAD_PASS(refuse_if_running(target));
  const long fd =
      target.in_share ? open_in_share(target, flags, mode) : open_on_disk(target, flags, mode);
  // The process whose file in /proc this is may have been rolled back since the walk.
  if (fd < 0 && fd != kRestart && target.proc.real_pid)
    AHEAD_PASS(depend_on_process(target.proc.pid, target.proc.real_pid));
  if (fd >= 0 && creates) program().descriptors[fd].was_created = true;
  if (fd >= 0 && awaits_name(target)) program().descriptors[fd].awaits_name = true;
  if (fd >= 0 && !target.in_share && note_proc_file(static_cast<int>(fd), target) < 0)
    return sys_close(static_cast<int>(fd)), kRestart;
  return fd;
}

long sys_openat(int base, const char* path, int flags, mode_t mode) {
  const long fd = open_path(base, path, flags, mode);
  // This try may have called start_writing_mount(), or an earlier one that was rolled back.
  if (writes(flags) && fd != kRestart && (fd < 0 || descriptor(fd).kind != Kind::share))
    stop_writing_mounts();
  return fd;
}

}  // namespace ahead::run

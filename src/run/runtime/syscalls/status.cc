#include "run/runtime/syscalls/status.h"
#include "fs/volume.h"

#include <sys/fanotify.h>
#include <sys/inotify.h>
#include <unistd.h>

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/kernel/stall.h"
#include "run/runtime/mm/mappings.h"
#include "run/runtime/syscalls/moved_watches.h"
#include "run/runtime/syscalls/pass.h"
#include "run/runtime/vfs/content.h"
#include "run/runtime/vfs/cwd.h"
#include "run/runtime/vfs/file_names.h"
#include "run/runtime/vfs/free_space.h"
#include "run/runtime/vfs/inherited.h"
#include "run/runtime/vfs/inherited_names.h"
#include "run/runtime/vfs/listing.h"
#include "run/runtime/vfs/local.h"
#include "run/runtime/vfs/mount_rule.h"
#include "run/runtime/vfs/other_processes.h"
#include "run/runtime/vfs/running_programs.h"
#include "run/runtime/vfs/streams.h"
#include "run/runtime/vfs/xattrs.h"
#include "wire/local/watch_probe.h"
#include "wire/protocol/by_inode.h"

namespace ahead::run {
namespace {

// Leaves it in target.status. `wanted` is as for statx.
long find_status(Target& target, unsigned wanted) {
  if (is_inherited_from_share(descriptor(target.fd)))
    return stat_inherited_from_share(target.fd, target.status);
  if (!target.in_share) {
    AHEAD_PASS(treat_as_declared_if_it_is(target));
    bool is_settled = false;
    if (wanted & (STATX_ATIME | STATX_CTIME | STATX_MTIME))
      AHEAD_PASS(await_real_times(target, is_settled));
    if (is_settled) return 0;
    AHEAD_PASS(add_held_changes(target));
    AHEAD_PASS(note_look_at_content(target));
    if (!target.has_held_changes) keep_shown_change_time(target.status);
    return 0;
  }
  if (job().overlay.is_mapped(target.inode.ino)) {
    AHEAD_PASS(wait_until_files_committed("a mapped file"));
    if (wanted & (STATX_CTIME | STATX_MTIME)) AHEAD_PASS(catch_up_mapped_file(target.inode));
    return outlast_outage(target.inode.ino, [&] {
      target.use_mount();
      const MayWaitOnMount waiting;
      const TimeOnMount counted("a mapped file");
      return sys(SYS_newfstatat, target.base, target.path, &target.status, AT_SYMLINK_NOFOLLOW);
    });
  }
  const Ino ino = target.inode.ino;
  AHEAD_PASS(target.fd < 0 ? read_and_guess(ino, Aspect::attributes, target.inode)
                           : read_status(ino, descriptor(target.fd).validated, target.inode));
  target.status = job().settings.status_of(target.inode);
  // It had a link when its name was looked up, which can be a round trip before its attributes are.
  if (target.status.st_nlink == 0 && target.has_plain_name() && !target.is_folder())
    target.status.st_nlink = 1;
  return 0;
}

long get_status(Target& target, unsigned wanted = STATX_BASIC_STATS) {
  AHEAD_PASS(find_status(target, wanted));
  if (target.status.st_dev == job().settings.device)
    target.status.st_dev = job().settings.shown_device;
  return 0;
}

struct statx to_statx(const struct stat& status) {
  const auto stamp = [](timespec time) {
    return statx_timestamp{time.tv_sec, static_cast<uint32_t>(time.tv_nsec)};
  };
  const auto major = [](dev_t device) -> uint32_t { return device >> 8 & 0xfff; };
  const auto minor = [](dev_t device) -> uint32_t {
    return (device & 0xff) | (device >> 12 & 0xffffff00);
  };
  return {.stx_mask = STATX_BASIC_STATS,
          .stx_blksize = static_cast<uint32_t>(status.st_blksize),
          .stx_nlink = static_cast<uint32_t>(status.st_nlink),
          .stx_uid = status.st_uid,
          .stx_gid = status.st_gid,
          .stx_mode = static_cast<uint16_t>(status.st_mode),
          .stx_ino = status.st_ino,
          .stx_size = static_cast<uint64_t>(status.st_size),
          .stx_blocks = static_cast<uint64_t>(status.st_blocks),
          .stx_atime = stamp(status.st_atim),
          .stx_ctime = stamp(status.st_ctim),
          .stx_mtime = stamp(status.st_mtim),
          .stx_rdev_major = major(status.st_rdev),
          .stx_rdev_minor = minor(status.st_rdev),
          .stx_dev_major = major(status.st_dev),
          .stx_dev_minor = minor(status.st_dev)};
}

// Adds what stat has no room for, and no held change alters, such as the time of birth.
long add_kernels_extras(const Target& target, unsigned mask, struct statx& status) {
  const FileId id = FileId::of(target.status);
  const OwnedFd held(target.held ? reach_held(id) : -1);
  if (target.held) AHEAD_PASS(held.get());
  struct statx real;
  const long asked = target.held
                         ? sys(SYS_statx, held.get(), "", AT_EMPTY_PATH, mask, &real)
                         : sys(SYS_statx, target.base, target.path, target.at_flags(), mask, &real);
  if (asked < 0 || real.stx_ino != id.inode) return 0;
  status.stx_mask |= real.stx_mask;
  status.stx_attributes = real.stx_attributes;
  status.stx_attributes_mask = real.stx_attributes_mask;
  status.stx_btime = real.stx_btime;
  constexpr size_t kRest = offsetof(struct statx, stx_mnt_id);
  memcpy(reinterpret_cast<char*>(&status) + kRest, reinterpret_cast<char*>(&real) + kRest,
         sizeof real - kRest);
  return 0;
}

// To be told where an open local file or folder lies is a look at that path.
[[gnu::noinline]] long note_look_at_place(const Path& path) {
  if (is_committed()) return 0;
  Target target;
  return find(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, target) == kRestart ? kRestart : 0;
}

long show_cwd(Path& path) {
  AHEAD_PASS(get_cwd(path));
  show_temp_folder(path);
  return program().cwd == Ino::none ? note_look_at_place(path) : 0;
}

// Unlike getcwd, the link still tells where a removed folder was.
long read_cwd_link(Path& text) {
  const long result = show_cwd(text);
  if (result != -ENOENT) return result;
  if (program().cwd != Ino::none) return get_removed_cwd(text);
  AHEAD_PASS(wait_until_files_committed("the name of a local file"));
  const long length = sys(SYS_readlink, "/proc/thread-self/cwd", text.bytes, sizeof text.bytes - 1);
  AHEAD_PASS(length);
  return text.cut_to(length), 0;
}

long read_kernels_link(const Target& link, Path& text) {
  const long length = sys(SYS_readlink, link.path, text.bytes, sizeof text.bytes - 1);
  AHEAD_PASS(depend_on_process(link.proc.pid, link.proc.real_pid) ?: length);
  return text.cut_to(length), 0;
}

long read_own_link(const Target& link, Path& text) {
  if (link.own_link == Target::OwnLink::self) {
    text.assign(Decimal(process().pid));
    return 0;
  }
  if (link.own_link == Target::OwnLink::cwd) return read_cwd_link(text);
  if (link.own_link == Target::OwnLink::descriptor) {
    const Descriptor& file = descriptor(link.fd);
    if (file.ino != Ino::none) return path_of(SharedFile::of(file), text);
    AHEAD_PASS(link_text_of_local(link.fd, text));
    return file.kind == Descriptor::Kind::local ? note_look_at_place(text) : 0;
  }
  if (link.own_link == Target::OwnLink::anothers_file)
    return link.linked.ino != Ino::none ? path_of(link.linked, text)
                                        : read_kernels_link(link, text);
  if (link.own_link == Target::OwnLink::inherited_file)
    return read_kernels_link(link, text) ?: correct_inherited_path(link.linked, text);
  const std::optional<RunningProgram> runs = program_of(link.proc.pid);
  if (!runs || runs->ino == Ino::none) {
    const long result = read_program_link(link.proc, text);
    if (result != -EACCES || link.proc.pid != process().pid) return result;
    return text.assign(program().executable_path.text()), 0;
  }
  AHEAD_PASS(depend_on_process(link.proc.pid, link.proc.real_pid));
  return path_of(SharedFile::of(*runs), text);
}

[[gnu::noinline]] long read_link(const Target& link, std::span<char> buffer) {
  Path text;
  AHEAD_PASS(link.in_share ? read_symlink(link.inode, text)
             : link.held   ? read_local_link(link, text)
                           : read_own_link(link, text));
  if (link.own_link != Target::OwnLink::none) show_temp_folder(text);
  const size_t size = std::min<size_t>(text.length, buffer.size());
  AHEAD_PASS(await_verdict());
  return give_bytes(buffer.data(), text.bytes, size) ?: static_cast<long>(size);
}

// A link in /proc that was opened with O_PATH | O_NOFOLLOW reads as it does by its path.
[[gnu::noinline]] long read_opened_link(int fd, std::span<char> buffer) {
  Path path;
  AHEAD_PASS(kernel_path_of(fd, path));
  Target link;
  const long found =
      is_below(path.text(), "/proc") ? find(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, link) : 0;
  if (found == kRestart) return found;
  if (found == 0 && link.own_link != Target::OwnLink::none) return read_link(link, buffer);
  return sys(SYS_readlinkat, fd, "", buffer.data(), buffer.size());
}

// For a call whose first argument is a path, or else a descriptor.
long find_first_argument(const SyscallArgs& call, bool by_descriptor, int at_flags,
                         Target& target) {
  return by_descriptor
             ? find_descriptor(static_cast<int>(call.arguments[0]), target)
             : find(AT_FDCWD, reinterpret_cast<const char*>(call.arguments[0]), at_flags, target);
}

// For a look that the kernel makes at something outside the job's view of the share, which may be
// an inherited file on the mount. After a restart the call starts over, and finds it in that view.
long ask_kernel_about(const Target& target, auto look) {
  const auto is_on_mount = [&] { return target.status.st_dev == job().settings.device; };
  if (target.held || !is_on_mount()) return look();
  const MayWaitOnMount waiting;
  return outlast_outage(Ino{target.status.st_ino},
                        [&] { return is_on_mount() ? look() : kRestart; });
}

// The mode that an access list stands for, if it names nobody.
std::optional<mode_t> mode_of_access_list(const void* value, size_t size) {
  const std::string_view list(static_cast<const char*>(value), size);
  if (size < kListHeader.size() || count_entries(list) != 3) return std::nullopt;
  if (readable_bytes(value, size) != size || check_list(list) != 0) return std::nullopt;
  return mode_of_list(list);
}

// `cp -p` sets a mode by such a list. On a local file that has no other, it is the same as chmod.
long hold_access_list(const SyscallArgs& call, Target& file) {
  constexpr std::string_view kName = xattr_of(ListKind::access);
  const long* arguments = call.arguments;
  const auto mode = mode_of_access_list(reinterpret_cast<void*>(arguments[2]), arguments[3]);
  AHEAD_PASS(file.drop_base());
  if (!mode || readable_text(reinterpret_cast<char*>(arguments[1])) != kName || arguments[4] != 0 ||
      sys(SYS_getxattr, file.path, kName.data(), nullptr, 0) != -ENODATA)
    return kUseMount;
  AHEAD_PASS(add_held_changes(file));
  const mode_t special = file.status.st_mode & (S_ISUID | S_ISGID | S_ISVTX);
  return hold_attributes(
      file, {.verb = Verb::set_attributes, .flags = Mutation::kSetMode, .mode = special | *mode});
}

// By a path, since the kernel may know no other to a held file, and a stand-in may be O_PATH.
long read_local_xattrs(const SyscallArgs& call, Target& target, bool lists) {
  const bool by_descriptor = call.number == SYS_fgetxattr || call.number == SYS_flistxattr;
  if (by_descriptor && !descriptor(target.fd).is_stand_in) return call_now(call);
  const OwnedFd held(target.held ? reach_held(FileId::of(target.status)) : -1);
  Path link;
  if (target.held) AHEAD_PASS(held.get());
  if (target.held) set_path_by_descriptor(link, static_cast<int>(held.get()));
  AHEAD_PASS(target.drop_base());
  const bool follows = target.held || target.kernel_follows;
  const long number =
      lists ? (follows ? SYS_listxattr : SYS_llistxattr) : (follows ? SYS_getxattr : SYS_lgetxattr);
  const long* a = call.arguments;
  return sys(number, target.held ? link.c_str() : target.path, a[1], a[2], a[3]);
}

}  // namespace

long sys_fstat(int fd, struct stat* status) {
  AHEAD_PASS(await_question(fd));
  Target target;
  target.needs_only_status = true;
  AHEAD_PASS(find_descriptor(fd, target));
  AHEAD_PASS(get_status(target));
  return give(status, target.status);
}

long sys_newfstatat(int base, const char* path, struct stat* status, int flags) {
  if (flags & ~(AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH | AT_NO_AUTOMOUNT | AT_STATX_SYNC_TYPE))
    return -EINVAL;
  if (flags & AT_EMPTY_PATH) AHEAD_PASS(await_question(base));
  Target target;
  target.needs_only_status = true;
  AHEAD_PASS(find(base, path, flags, target));
  AHEAD_PASS(get_status(target));
  // If the call started over and failed, the program would keep the status of a wrong guess.
  return await_verdict() ?: give(status, target.status);
}

long sys_statx(int base, const char* path, int flags, unsigned mask, struct statx* status) {
  Target target;
  AHEAD_PASS(find(base, path, flags, target));
  AHEAD_PASS(treat_as_declared_if_it_is(target));
  const FileId id = FileId::of(target.status);
  if (struct stat shown = target.status;
      !target.in_share && !target.held && !job().sinks.might_have(id) &&
      !is_inherited_from_share(descriptor(target.fd)) && !keep_shown_change_time(shown)) {
    AHEAD_PASS(note_look_at_content(target));
    return sys(SYS_statx, target.base, target.path,
               (flags & AT_STATX_SYNC_TYPE) | target.at_flags(), mask, status);
  }
  AHEAD_PASS(get_status(target, mask));
  struct statx answer = to_statx(target.status);
  if (!target.in_share && target.status.st_dev != job().settings.shown_device)
    AHEAD_PASS(add_kernels_extras(target, mask, answer));
  return await_verdict() ?: give(status, answer);
}

long sys_faccessat2(int base, const char* path, int rights, int flags) {
  if (rights & ~(R_OK | W_OK | X_OK)) return -EINVAL;
  Target target;
  AHEAD_PASS(find(base, path, flags, target));
  if (rights == F_OK) return 0;
  if (target.in_share) return require(rights, target);
  return require_local(rights, target, flags & AT_EACCESS);
}

long sys_readlinkat(int base, const char* path, char* buffer, int size) {
  if (size <= 0) return -EINVAL;
  Target target;
  AHEAD_PASS(
      find(base, path, AT_SYMLINK_NOFOLLOW | (base == AT_FDCWD ? 0 : AT_EMPTY_PATH), target));
  if (!S_ISLNK(target.in_share ? target.inode.mode : target.status.st_mode))
    return *path ? -EINVAL : -ENOENT;
  if (target.in_share || target.held || target.own_link != Target::OwnLink::none)
    return read_link(target, {buffer, static_cast<size_t>(size)});
  return *path ? sys(SYS_readlinkat, target.base, target.path, buffer, size)
               : read_opened_link(base, {buffer, static_cast<size_t>(size)});
}

long sys_getcwd(char* buffer, size_t size) {
  Path path;
  AHEAD_PASS(show_cwd(path));
  if (path.length >= size) return -ERANGE;
  AHEAD_PASS(await_verdict());
  return give_bytes(buffer, path.bytes, path.length + 1) ?: path.length + 1;
}

long sys_chdir(const char* path) {
  Target target;
  target.notes_folder_names = true;
  AHEAD_PASS(find(AT_FDCWD, path, 0, target));
  return enter_folder(target, path);
}

long sys_fchdir(int fd) {
  Target target;
  AHEAD_PASS(find_descriptor(fd, target));
  return enter_folder(target, nullptr);
}

long sys_read_xattrs(const SyscallArgs& call) {
  const long n = call.number;
  const bool by_descriptor = n == SYS_fgetxattr || n == SYS_flistxattr;
  const bool follows = n == SYS_getxattr || n == SYS_listxattr;
  const bool lists = n != SYS_getxattr && n != SYS_lgetxattr && n != SYS_fgetxattr;
  Target target;
  AHEAD_PASS(find_first_argument(call, by_descriptor, follows ? 0 : AT_SYMLINK_NOFOLLOW, target));
  const char* roles = by_descriptor ? "f" : follows ? "p" : "l";
  if (!target.in_share)
    return note_look_at_content(target)
               ?: ask_kernel_about(target, [&] { return read_local_xattrs(call, target, lists); });
  if (by_descriptor && descriptor(target.fd).flags() & O_PATH) return -EBADF;
  const long* room = call.arguments + (lists ? 1 : 2);
  const std::span bytes(reinterpret_cast<char*>(room[0]), static_cast<size_t>(room[1]));
  const long result =
      lists ? list_share_xattrs(target, bytes)
            : get_share_xattr(target, reinterpret_cast<char*>(call.arguments[1]), bytes);
  if (result != kUseMount) return result;
  return pass(call, roles, "extended attributes");
}

long sys_change_xattr(const SyscallArgs& call) {
  const long n = call.number;
  const bool by_descriptor = n == SYS_fsetxattr || n == SYS_fremovexattr;
  const bool follows = n == SYS_setxattr || n == SYS_removexattr;
  const auto* name = reinterpret_cast<const char*>(call.arguments[1]);
  Target target;
  AHEAD_PASS(find_first_argument(call, by_descriptor, follows ? 0 : AT_SYMLINK_NOFOLLOW, target));
  if (target.in_share && is_read_only(target.mount)) return -EROFS;
  if (target.in_share) {
    if (by_descriptor && descriptor(target.fd).flags() & O_PATH) return -EBADF;
    const long* a = call.arguments;
    const std::span value(reinterpret_cast<const char*>(a[2]), static_cast<size_t>(a[3]));
    const bool sets = n == SYS_setxattr || n == SYS_lsetxattr || n == SYS_fsetxattr;
    const long result = sets ? change_share_xattr(target, name, value, static_cast<int>(a[4]))
                             : change_share_xattr(target, name, std::nullopt, 0);
    if (result != kUseMount) return result;
  } else if (job().local.temp_state != TempState::open &&
             FileId::of(target.status) == job().settings.temp_folder_id) {
    return open_temp_folder() ?: kRestart;  // an access list may be meant to let other users in
  } else if (n == SYS_fsetxattr) {
    if (const long held = hold_access_list(call, target); held != kUseMount) return held;
  }
  return pass(call, by_descriptor ? "f" : follows ? "p" : "l", "extended attributes");
}

// -EOPNOTSUPP if a watch on a real inode would stay silent.
long probe_watches(Path& probe) {
  probe.assign(job().settings.mount.text());
  for (const char* part : {"/", kByInodeFolder, "/", kWatchProbe}) probe.append(part);
  return sys(SYS_access, probe.c_str(), F_OK);
}

// Programs that are refused one fall back to looking.
long refuse_watch() {
  static std::atomic<bool> has_told;
  if (!has_told.exchange(true))
    complain(
        "the share cannot be watched in a job on a read-only mount, nor by fanotify on a shared "
        "host");
  return -EOPNOTSUPP;
}

void set_path_of_mirror(Path& path, Ino ino) {
  path.assign(job().settings.mount.text());
  for (const char* part : {"/", kByInodeFolder, "/", kMirrorPrefix}) path.append(part);
  path.append(Decimal(job().settings.user.uid)), path.append("-");
  path.append(Decimal(static_cast<uint64_t>(ino)));
}

// A watch on the share is the mount's, which hears of the job's changes once they are saved. A
// folder must be reached by its path, since by its number it is another inode to the kernel.
long sys_watch(const SyscallArgs& call) {
  const long* a = call.arguments;
  const bool is_inotify = call.number == SYS_inotify_add_watch;
  const bool follows = !(is_inotify ? a[2] & IN_DONT_FOLLOW : a[1] & FAN_MARK_DONT_FOLLOW);
  AHEAD_PASS(await_moves_of_watches());
  Target target;
  const long found =
      find(is_inotify ? AT_FDCWD : static_cast<int>(a[3]),
           reinterpret_cast<const char*>(a[is_inotify ? 1 : 4]),
           (follows ? 0 : AT_SYMLINK_NOFOLLOW) | (is_inotify ? 0 : AT_EMPTY_PATH), target);
  if (found == kRestart) return found;
  if (found < 0 || !target.in_share) {
    if (found == 0 && is_own_or_declared(target.zone)) job().local.has_lost_privacy = true;
    const char* const roles[2][2] = {{"---dl", "---dp"}, {"-l", "-p"}};
    const char* const reason = is_inotify ? "inotify_add_watch" : "fanotify_mark";
    AHEAD_PASS(wait_until_files_committed(reason));
    return call_between_moves([&] { return pass(call, roles[is_inotify][follows], reason); });
  }
  Path& path = target.buffers[0];
  if (target.is_folder()) {
    path.assign("");
    AHEAD_PASS(append_path_of({.ino = target.inode.ino, .mount = target.mount}, path));
  } else {
    set_path_by_inode(path, target.inode.ino);
  }
  AHEAD_PASS(wait_until_committed("inotify_add_watch"));
  AHEAD_PASS(await_daemon());
  SyscallArgs on_mount = call;
  on_mount.arguments[is_inotify ? 1 : 4] = as_word(path.c_str());
  const auto add = [&] {
    const MayWaitOnMount waiting;
    const long probed = probe_watches(target.buffers[1]);
    if (is_daemons_end(probed)) return probed;
    if (probed != -EOPNOTSUPP) return call_on_files(on_mount);
    set_path_of_mirror(path, target.inode.ino);
    const long watch = is_inotify ? call_on_files(on_mount) : -EOPNOTSUPP;
    return watch == -EOPNOTSUPP ? refuse_watch() : watch;
  };
  // The folder may have been moved while the daemon was away.
  return outlast_outage(target.inode.ino, [&, mount = present_mount()] {
    return present_mount() == mount ? call_between_moves(add) : kRestart;
  });
}

long sys_statfs(const SyscallArgs& call) {
  Target target;
  AHEAD_PASS(find_first_argument(call, call.number == SYS_fstatfs, 0, target));
  if (target.held) {
    const OwnedFd held(reach_held(FileId::of(target.status)));
    return held.get() < 0 ? held.get() : sys(SYS_fstatfs, held.get(), call.arguments[1]);
  }
  if (!target.in_share)
    return target.drop_base() ?: ask_kernel_about(target, [&] {
      return sys(SYS_statfs, target.path, call.arguments[1]);
    });
  auto* answer = reinterpret_cast<struct statfs*>(call.arguments[1]);
  if (!writable(answer)) return -EFAULT;
  struct statfs space;
  AHEAD_PASS(describe_share(target, space));
  return await_verdict() ?: give(answer, space);
}

}  // namespace ahead::run

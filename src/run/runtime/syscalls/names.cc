#include "run/runtime/syscalls/names.h"

#include <linux/fs.h>

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/syscalls/change.h"
#include "run/runtime/vfs/cwd.h"
#include "run/runtime/vfs/facts.h"
#include "run/runtime/vfs/file_names.h"
#include "run/runtime/vfs/listing.h"
#include "run/runtime/vfs/local.h"
#include "run/runtime/vfs/protections.h"

namespace ahead::run {
namespace {

long find_vacancy(int base, const char* path, bool for_folder, Target& target) {
  AHEAD_PASS(resolve_name(base, path, target));
  if (target.present) return -EEXIST;
  return target.ends_in_slash && !for_folder ? -ENOENT : 0;
}

// The kernel neither links nor renames from one mount to another, even of one file system.
bool crosses_share_mounts(const Target& one, const Target& other) {
  return one.in_share != other.in_share || (one.in_share && one.mount != other.mount);
}

Mutation creation(const Target& target, mode_t mode) {
  return {.verb = Verb::create, .folder = target.folder, .name = target.name, .mode = mode};
}

// Linux looks for these two before it minds a slash or a second file system.
long refuse_if_folder_is_gone(const Target& target) {
  if (!target.in_share) return require_living_folder(target);
  Inode folder;
  AHEAD_PASS(read_and_guess(target.folder, Aspect::access, folder));
  return folder.links == 0 ? -ENOENT : 0;
}

long refuse_if_above(const Target& upper, const Target& lower, int error) {
  if (!upper.present || !upper.is_folder()) return 0;
  if (!upper.in_share) {
    const long is_within = is_within_local(lower, FileId::of(upper.status));
    return is_within > 0 ? -error : is_within;
  }
  for (Ino at = lower.folder; at != upper.inode.ino;) {
    if (at == Ino::root || at == Ino::none) return 0;
    AHEAD_PASS(guess_parent(at, at));
  }
  return -error;
}

// To the kernel a file whose creation is held has never had a name, and so may be given one.
long refuse_if_removed_from_disk(const Target& file) {
  if (!descriptor(file.fd).was_created || !file.kernel_follows) return 0;
  AHEAD_PASS(wait_until_files_committed("a link on local disk"));
  struct stat status;
  return sys(SYS_fstat, file.fd, &status) == 0 && status.st_nlink == 0 ? -ENOENT : 0;
}

// The servers cannot tell a removed file from one that has never had a name.
long refuse_if_removed(Target& file) {
  if (!file.in_share) return refuse_if_removed_from_disk(file);
  if (file.has_plain_name() || awaits_name(file)) return 0;
  AHEAD_PASS(read_and_guess(file.inode.ino, Aspect::access, file.inode));
  return file.inode.links == 0 && !file.is_folder() ? -ENOENT : 0;
}

// Only the kernel knows whether an outsider made the file with O_TMPFILE. `path` is in /proc.
long link_by_kernel(const char* path, Target& added) {
  AHEAD_PASS(wait_until_files_committed("a link to an inherited file"));
  // It has not heard of the job's removals.
  struct statx status;
  AHEAD_PASS(call_on_files(
      syscall_args(SYS_statx, AT_FDCWD, path, AT_STATX_FORCE_SYNC, STATX_NLINK, &status)));
  added.use_mount();
  const SyscallArgs link =
      syscall_args(SYS_linkat, AT_FDCWD, path, added.base, added.path, AT_SYMLINK_FOLLOW);
  const auto call = [&] { return call_on_files(link); };
  return added.in_share ? change_once(added.folder, call) : call();
}

[[gnu::noinline]] long link_inherited(int fd, Target& added) {
  Path path;
  set_path_by_descriptor(path, fd);
  return link_by_kernel(path.c_str(), added);
}

void note_named(Ino ino) {
  for (Descriptor& file : std::span(program().descriptors, program().descriptor_end)) {
    if (file.ino == ino || Ino{file.id.inode} == ino) file.awaits_name = false;
  }
}

// Somebody may be working in it, or below it.
long note_move(const Target& moved, const Target& to) {
  if (!moved.in_share) return 0;
  if (!moved.is_folder()) return note_renaming(moved, to), 0;
  Inode parent;
  AHEAD_PASS(read_unguessed(to.folder, parent));
  if (!job().settings.user.may(R_OK, parent)) note_unlisted_name(moved.inode.ino, to.name);
  return 0;
}

// The kernel moves the mounts below a folder only if it renames that itself, where it has them.
// kUseMount if it has no path to the two names.
[[gnu::noinline]] long rename_with_mounts(const Target& old, const Target& fresh, unsigned flags) {
  Path paths[2];
  OwnedFd folders[2] = {OwnedFd(-1), OwnedFd(-1)};
  const Target* const targets[2] = {&old, &fresh};
  for (size_t i = 0; i < 2; i++) {
    paths[i].assign("");
    const long named = append_path_of({.ino = targets[i]->folder, .mount = old.mount}, paths[i]);
    if (named < 0) return named == kRestart ? named : kUseMount;
  }
  AHEAD_PASS(wait_until_files_committed("a folder that may have a mount below it"));
  for (size_t i = 0; i < 2; i++) {
    folders[i].reset(open_own(paths[i].c_str(), O_PATH | O_DIRECTORY));
    const FileId wanted{job().settings.device, static_cast<uint64_t>(targets[i]->folder)};
    struct stat status;
    if (stat_without_asking(static_cast<int>(folders[i].get()), status) < 0 ||
        FileId::of(status) != wanted)
      return kUseMount;
    paths[i].assign(targets[i]->name);
  }
  return change_once(old.folder, [&] {
    return call_on_files(syscall_args(SYS_renameat2, folders[0].get(), paths[0].c_str(),
                                      folders[1].get(), paths[1].c_str(), flags));
  });
}

}  // namespace

long sys_mkdirat(int base, const char* path, mode_t mode) {
  Target target;
  AHEAD_PASS(find_vacancy(base, path, true, target));
  return change(under_umask(creation(target, S_IFDIR | (mode & 01777)), program().umask), {&target},
                "mkdir on local disk",
                [&] { return syscall_args(SYS_mkdirat, target.base, target.path, mode); });
}

long sys_mknodat(int base, const char* path, mode_t mode, unsigned device) {
  Target target;
  AHEAD_PASS(find_vacancy(base, path, false, target));
  return change(
      under_umask(creation(target, static_cast<uint16_t>(mode & S_IFMT ? mode : mode | S_IFREG)),
                  program().umask),
      {&target}, "mknod on local disk",
      [&] { return syscall_args(SYS_mknodat, target.base, target.path, mode, device); });
}

long sys_symlinkat(const char* text, int base, const char* path) {
  const std::optional<std::string_view> given = readable_text(text);
  if (!given) return -EFAULT;
  if (given->empty()) return -ENOENT;
  if (given->size() >= kMaxPath) return -ENAMETOOLONG;
  Target target;
  AHEAD_PASS(find_vacancy(base, path, false, target));
  Mutation link = creation(target, S_IFLNK | 0777);
  link.data = *given;
  return change(link, {&target}, "a link on local disk",
                [&] { return syscall_args(SYS_symlinkat, text, target.base, target.path); });
}

long sys_linkat(int from_base, const char* from, int to_base, const char* to, int flags) {
  if (flags & ~(AT_SYMLINK_FOLLOW | AT_EMPTY_PATH)) return -EINVAL;
  Target old, added;
  AHEAD_PASS(find(from_base, from,
                  (flags & AT_EMPTY_PATH) | (flags & AT_SYMLINK_FOLLOW ? 0 : AT_SYMLINK_NOFOLLOW),
                  old));
  AHEAD_PASS(find_vacancy(to_base, to, false, added));
  // Through /proc, the kernel has found a file of the share that an outsider has open.
  const bool is_outsiders =
      !old.in_share && old.kernel_follows && old.status.st_dev == job().settings.device;
  if (is_outsiders && added.in_share && added.mount == ShareMount::Id{})
    return link_by_kernel(old.path, added);
  if (crosses_share_mounts(old, added)) return refuse_if_folder_is_gone(added) ?: -EXDEV;
  const auto by_kernel = [&] {
    return syscall_args(SYS_linkat, old.base, old.path, added.base, added.path,
                        old.kernel_follows ? AT_SYMLINK_FOLLOW : 0);
  };
  const long refusal = refuse_if_removed(old);
  if (refusal == -ENOENT && old.inherited_fd >= 0 && !is_read_only(added.mount))
    return link_inherited(old.inherited_fd, added);
  AHEAD_PASS(refusal);
  const long needs_kernel = might_refuse_to_link(old);
  AHEAD_PASS(needs_kernel);
  if (needs_kernel && !old.in_share)
    return change_names_now(std::array{&old, &added}, by_kernel(), "a link to another user's file");
  if (needs_kernel && !is_read_only(old.mount)) {
    AHEAD_PASS(wait_until_files_committed("a link to another user's file"));
    old.use_mount(), added.use_mount();
    return change_once(old.inode.ino, [&] { return call_on_files(by_kernel()); });
  }
  AHEAD_PASS(
      change({.verb = Verb::link, .ino = old.inode.ino, .folder = added.folder, .name = added.name},
             {&old, &added}, "a link on local disk", by_kernel));
  if (!awaits_name(old)) return 0;
  AHEAD_PASS(await_verdict());
  return note_named(old.inode.ino), 0;
}

long sys_unlinkat(int base, const char* path, int flags) {
  if (flags & ~AT_REMOVEDIR) return -EINVAL;
  Target target;
  AHEAD_PASS(resolve_name(base, path, target));
  if (!target.present) return -ENOENT;
  if (!flags && target.is_folder()) return -EISDIR;
  if (!flags && target.ends_in_slash) return -ENOTDIR;

  if (target.in_share && !target.has_plain_name()) {
    return target.name == "." ? -EINVAL : target.name == ".." ? -ENOTEMPTY : -EBUSY;
  }
  note_folder_name(target);
  return change({.verb = Verb::remove,
                 .flags = flags ? Mutation::kFolder : 0u,
                 .folder = target.folder,
                 .name = target.name},
                {&target}, flags ? "rmdir on local disk" : "unlink",
                [&] { return syscall_args(SYS_unlinkat, target.base, target.path, flags); });
}

long sys_renameat2(int from_base, const char* from, int to_base, const char* to, unsigned flags) {
  Target old, fresh;
  AHEAD_PASS(resolve_name(from_base, from, old));
  AHEAD_PASS(resolve_name(to_base, to, fresh));
  if (crosses_share_mounts(old, fresh)) return -EXDEV;
  const auto by_kernel = [&] {
    return syscall_args(SYS_renameat2, old.base, old.path, fresh.base, fresh.path, flags);
  };
  if (flags & ~(RENAME_NOREPLACE | RENAME_EXCHANGE)) {
    return old.in_share
               ? -EINVAL
               : change_names_now(std::array{&old, &fresh}, by_kernel(), "rename on local disk");
  }
  if (!old.in_share && !are_on_one_mount(old, fresh)) return -EXDEV;
  if (!old.has_plain_name()) return -EBUSY;
  if (!fresh.has_plain_name()) return flags & RENAME_NOREPLACE ? -EEXIST : -EBUSY;
  if (!old.present) return -ENOENT;
  if (fresh.present && flags == RENAME_NOREPLACE) {
    // Somebody may have made this very rename between our two looks.
    old.~Target();
    new (&old) Target;
    return resolve_name(from_base, from, old) ?: old.present ? -EEXIST : -ENOENT;
  }
  if (!fresh.present && flags == RENAME_EXCHANGE) return -ENOENT;
  const bool slash_after_file =
      (old.ends_in_slash && !old.is_folder()) ||
      (fresh.ends_in_slash && !(flags == RENAME_EXCHANGE ? fresh : old).is_folder());
  // The mount cannot tell these two, should the call come to wait, and nor can a LocalView.
  const bool moves_folder = (!old.in_share || old.folder != fresh.folder) &&
                            (old.is_folder() || (fresh.present && fresh.is_folder()));
  if (slash_after_file || moves_folder) {
    AHEAD_PASS(refuse_if_folder_is_gone(fresh));
    AHEAD_PASS(refuse_if_above(old, fresh, EINVAL));
    AHEAD_PASS(refuse_if_above(fresh, old, flags == RENAME_EXCHANGE ? EINVAL : ENOTEMPTY));
  }
  if (slash_after_file) return -ENOTDIR;
  AHEAD_PASS(note_move(old, fresh));
  if (flags == RENAME_EXCHANGE) AHEAD_PASS(note_move(fresh, old));
  const bool may_move_mounts = old.in_share && has_inner_mounts() &&
                               (old.is_folder() || (flags == RENAME_EXCHANGE && fresh.is_folder()));
  if (const long moved = may_move_mounts ? rename_with_mounts(old, fresh, flags) : kUseMount;
      moved != kUseMount)
    return moved;
  const Mutation rename{.verb = Verb::rename,
                        .flags = (flags & RENAME_NOREPLACE ? Mutation::kNoReplace : 0u) |
                                 (flags & RENAME_EXCHANGE ? Mutation::kExchange : 0u),
                        .folder = old.folder,
                        .name = old.name,
                        .to_folder = fresh.folder,
                        .to_name = fresh.name};
  note_folder_name(fresh);
  AHEAD_PASS(change(rename, {&old, &fresh}, "rename on local disk", by_kernel));
  note_folder_name(old, &fresh);
  if (flags == RENAME_EXCHANGE) note_folder_name(fresh, &old);
  return 0;
}

}  // namespace ahead::run

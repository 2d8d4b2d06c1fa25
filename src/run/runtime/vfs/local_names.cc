#include <unistd.h>

#include <dirent.h>
#include <cstdio>
#include "run/runtime/vfs/effects.h"
#include "run/runtime/vfs/held.h"
#include "run/runtime/vfs/local.h"

namespace ahead::run {
namespace {

// The kernel's descriptor has neither, so that the supervisor can write any bytes anywhere through
// it.
constexpr int kOurFlags = O_APPEND | O_DIRECT;

// The folder that a target's last name is in.
struct Folder {
  explicit Folder(const Target& target) {
    path.assign({target.path, target.name.data()});
    if (path.length == 0) path.assign(".");
    error = sys(SYS_newfstatat, target.base, path.c_str(), &status, 0);
  }

  FileId id() const { return FileId::of(status); }

  Path path;
  struct stat status;
  long error;
};

bool is_temporary(std::string_view absolute) {
  return absolute.starts_with(job().settings.temp_folder.text()) &&
         absolute.find("/../") == absolute.npos;
}

long install_file(OwnedFd& fd, const struct stat& status, int flags, bool temporary) {
  return install(fd,
                 {.kind = Descriptor::Kind::local,
                  .cloexec = (flags & O_CLOEXEC) != 0,
                  .is_folder = S_ISDIR(status.st_mode),
                  .is_temporary = temporary,
                  .own = {.flags = flags & ~(O_CLOEXEC | O_CREAT | O_EXCL | O_TRUNC | O_NOCTTY)},
                  .id = FileId::of(status)});
}

// A file whose creation is held has no name yet, but the supervisor has it open.
long open_held(const Target& target, int flags) {
  const FileId id = FileId::of(target.status);
  const long theirs = with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    const Sink* sink = job().sinks.find(id);
    if (!sink) return kRestart;
    if (sink->fd >= 0) return sink->fd;
    return need_progress("a new local file", job().sinks.arrivals);
  });
  AHEAD_PASS(theirs);
  Path path;
  const Decimal supervisor(job().settings.supervisor), number(theirs);
  for (const std::string_view part : {std::string_view("/proc/"), {supervisor}, {"/fd/"}, {number}})
    path.append(part);
  // The supervisor may have closed it since, and used the number again.
  OwnedFd opened(sys(SYS_open, path.c_str(), (flags & ~O_NOFOLLOW) | O_NONBLOCK | O_NOCTTY));
  struct stat status;
  if (opened.get() >= 0) {
    return sys(SYS_fstat, opened.get(), &status) == 0 && FileId::of(status) == id ? opened.keep()
                                                                                  : kRestart;
  }
  const JobLock lock;
  return job().sinks.find(id) ? opened.get() : kRestart;
}

// Whoever claimed it may have been killed.
bool is_being_changed(std::string_view name) REQUIRES_JOB_LOCK {
  const pid_t changer = job().local_names.changer_of(name);
  return changer && job().processes.find_real(changer);
}

// Has the kernel change these names, unless another process has had one held since we looked. None
// can be held meanwhile. Our other threads stay out too, since one that waited for us would keep us
// from coming back in.
long change_now(std::span<Target* const> targets, const SyscallArgs& call) {
  auto& names = job().local_names;
  {
    const JobLock lock;
    for (const Target* target : targets) {
      if (is_being_changed(target->name)) return kRestart;
      if (!target->has_plain_name() || !job().sinks.might_have_name(target->name)) continue;
      const Folder folder(*target);
      if (!folder.error && job().sinks.find(folder.id(), target->name)) return kRestart;
    }
    for (const Target* target : targets) names.changer_of(target->name) = program().real_pid;
  }
  const long* a = call.arguments;
  const long result = sys(call.number, a[0], a[1], a[2], a[3], a[4]);
  names.changes++;
  for (const Target* target : targets) {
    pid_t me = program().real_pid;
    names.changer_of(target->name).compare_exchange_strong(me, 0);
  }
  return result;
}

long create_now(Target& target, int flags, mode_t mode, bool temporary) {
  AHEAD_PASS(wait_until_files_committed(flags & O_EXCL ? "an exclusive create on local disk"
                                                       : "creating a local file"));
  OwnedFd opened(change_now(std::array{&target}, syscall_args(SYS_openat, target.base, target.path,
                                                              flags & ~kOurFlags, mode)));
  AHEAD_PASS(opened.get());
  AHEAD_PASS(sys(SYS_fstat, opened.get(), &target.status));
  return install_file(opened, target.status, flags, temporary);
}

// Whether the kernel will let the name be removed or replaced. Links are followed by the kernel, so
// theirs are never held.
bool may_change_name(const Target& target, const Folder& folder) {
  if (folder.error || folder.status.st_nlink == 0 || !target.has_plain_name()) return false;
  const bool guarded =
      folder.status.st_mode & S_ISVTX && target.status.st_uid != job().settings.user.uid;
  if (target.present && (guarded || S_ISLNK(target.status.st_mode))) return false;
  return sys(SYS_faccessat, target.base, folder.path.c_str(), W_OK | X_OK) == 0;
}

// The mover may have been killed, or rolled back.
bool a_folder_is_moving() REQUIRES_JOB_LOCK {
  const pid_t mover = job().moving_folder.real_pid;
  return mover && job().processes.find_real(mover);
}

// Returns kRestart unless the name is still present, or still absent.
long confirm_name(const Target& target, const Folder& folder) REQUIRES_JOB_LOCK {
  if (target.folders_generation != job().plain_folders_generation || is_being_changed(target.name))
    return kRestart;
  if (a_folder_is_moving() && is_within_local(target, job().moving_folder.id))
    return need_progress("a local folder that is moving");
  if (LocalName* name = job().sinks.find(folder.id(), target.name)) {
    if ((name->file != nullptr) != target.present) return kRestart;
    if (name->file && name->file->id != FileId::of(target.status)) return kRestart;
    return name->stamp.observe(actor()) ? 0 : need_checkpoint();
  }
  const bool unchanged =
      job().journal.released == target.released && job().local_names.changes == target.name_changes;
  if (unchanged && !target.held) return 0;
  struct stat status;
  const long found = sys(SYS_newfstatat, target.base, target.path, &status, AT_SYMLINK_NOFOLLOW);
  if (!target.present) return found == 0 ? kRestart : 0;
  return found == 0 && FileId::of(status) == FileId::of(target.status) ? 0 : kRestart;
}

}  // namespace

[[gnu::noinline]] long find_held_name(Target& target) {
  const Folder folder(target);
  if (folder.error) return 0;
  return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    LocalName* name = job().sinks.find(folder.id(), target.name);
    if (!name) return 0;
    if (!name->stamp.observe(actor())) return need_checkpoint();
    target.held = true;
    target.present = name->file != nullptr;
    if (target.present) target.status = name->file->status;
    return 0;
  });
}

[[gnu::noinline]] long require_local_folder(const Target& target) { return Folder(target).error; }

bool is_in_removed_local_folder(const Target& target) {
  const Folder folder(target);
  return !folder.error && folder.status.st_nlink == 0;
}

bool is_within_local(const Target& target, FileId folder) {
  Folder above(target);
  for (FileId below; !above.error && above.id() != below && above.path.append("/..");) {
    if ((below = above.id()) == folder) return true;
    above.error = sys(SYS_newfstatat, target.base, above.path.c_str(), &above.status, 0);
  }
  return above.error == -ENOENT;
}

long restore_name(int fd, Path& link_text) {
  const std::string_view last = link_text.text().substr(link_text.text().rfind('/') + 1);
  if (!last.starts_with('#') || !last.ends_with(" (deleted)")) return 0;
  Path path = link_text;
  path.cut_to(path.length - last.size());
  const OwnedFd folder(sys(SYS_open, path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  struct stat status;
  if (sys(SYS_fstat, folder.get(), &status) < 0) return 0;
  AHEAD_PASS(await_held_names(FileId::of(status)));
  const std::span<char> entries = scratch<char>(32 * kKiB);
  for (long got; (got = sys(SYS_getdents64, folder.get(), entries.data(), entries.size())) > 0;) {
    for (long at = 0; at < got;) {
      const auto& entry = reinterpret_cast<const dirent64&>(entries[at]);
      at += entry.d_reclen;
      if (entry.d_ino == descriptor(fd).id.inode && path.append(entry.d_name))
        return link_text = path, 0;
    }
  }
  return 0;
}

long await_held_names(FileId folder) {
  if (!job().sinks.might_have_names_in(folder)) return 0;
  Position last;
  {
    const JobLock lock;
    const LocalName* name = job().sinks.last_name_in(folder, [](auto&) { return true; });
    last = name ? name->at : 0;
  }
  return last ? wait_until_committed("listing a local folder with held names", last) : 0;
}

long open_local_file(Target& target, int flags) {
  int real_flags = (flags & ~(kOurFlags | O_CREAT | O_EXCL | O_TRUNC)) |
                   (target.kernel_follows ? 0 : O_NOFOLLOW);
  if (flags & O_TRUNC && (flags & O_ACCMODE) == O_RDONLY) real_flags |= O_RDWR;  // Linux truncates
  OwnedFd opened(target.held ? open_held(target, real_flags)
                             : sys(SYS_openat, target.base, target.path, real_flags));
  AHEAD_PASS(opened.get());
  // What we looked at may have been replaced since, which matters only if we hold writes for it.
  if (!target.held && (real_flags & O_ACCMODE) != O_RDONLY)
    AHEAD_PASS(sys(SYS_fstat, opened.get(), &target.status));
  if (flags & O_TRUNC && S_ISREG(target.status.st_mode)) {
    // A temporary file is often made by one process and truncated by the next, which need not
    // count.
    if (target.held) AHEAD_PASS(add_held_writes(target));
    if (!target.held || target.status.st_size > 0) {
      AHEAD_PASS(resize_local(
          opened.get(),
          {.is_temporary = is_temporary(target.path), .id = FileId::of(target.status)}, 0));
    }
  }
  AHEAD_PASS(await_verdict());
  return install_file(opened, target.status, flags, is_temporary(target.path));
}

long create_local_file(Target& target, int flags, mode_t mode) {
  if (!target.has_plain_name()) return -EISDIR;
  Path absolute;
  if (absolute_local_path(target.base, target.path, absolute) < 0)
    return create_now(target, flags, mode, false);
  // Nothing can confirm that an exclusive create will succeed, except where only the job makes
  // names. There the table of held names decides who was first, so every creation goes through it.
  const bool temporary = is_temporary(absolute.text());
  const bool waits = !temporary && (flags & O_EXCL || (is_committed() && !target.held));
  if (waits) return create_now(target, flags, mode, temporary);

  const Folder folder(target);
  AHEAD_PASS(folder.error);
  if (folder.status.st_nlink == 0) return -ENOENT;
  OwnedFd unnamed(sys(SYS_openat, target.base, folder.path.c_str(),
                      O_TMPFILE | O_RDWR | (flags & (O_CLOEXEC | O_SYNC)), mode));
  if (unnamed.get() == -EOPNOTSUPP) return create_now(target, flags, mode, temporary);
  AHEAD_PASS(unnamed.get());
  AHEAD_PASS(sys(SYS_fstat, unnamed.get(), &target.status));
  const long held = with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    const Risk risk = temporary ? Risk::none : Risk::decisive;
    AHEAD_PASS(confirm_name(target, folder));
    AHEAD_PASS(admit_effect(risk));
    Sink* sink;
    AHEAD_PASS(find_sink(unnamed.get(), FileId::of(target.status), Sink::Kind::file, sink));
    sink->status.st_nlink = 1;
    Output& output = hold(Output::Action::create, sink, absolute.text(), risk);
    sink->created_at = output.at;
    job().sinks.name(output, folder.id(), target.name);
    return 0;
  });
  if (held == kMustWait) return create_now(target, flags, mode, temporary);
  AHEAD_PASS(held);
  AHEAD_PASS(await_verdict());
  return install_file(unnamed, target.status, flags, temporary);
}

long create_unnamed_local_file(Target& folder, int flags, mode_t mode) {
  AHEAD_PASS(await_verdict());
  OwnedFd opened(sys(SYS_openat, folder.base, folder.path, flags & ~kOurFlags, mode));
  AHEAD_PASS(opened.get());
  AHEAD_PASS(sys(SYS_fstat, opened.get(), &folder.status));
  return install_file(opened, folder.status, flags, true);
}

long change_local(std::span<Target* const> targets, const SyscallArgs& call, const char* reason) {
  const Target& first = *targets[0];
  const bool moves_folder = first.present && first.is_folder() &&
                            (call.number == SYS_unlinkat || call.number == SYS_renameat2);
  if (moves_folder)
    AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
      if (a_folder_is_moving()) return need_progress("a local folder that is moving");
      return job().moving_folder = {program().real_pid, FileId::of(first.status)}, 0;
    }));
  long result = wait_until_files_committed(reason);
  if (result == 0) result = change_now(targets, call);
  job().plain_folders_generation++;
  if (!moves_folder) return result;
  const JobLock lock;
  job().moving_folder = {};
  job().journal.progress.notify();
  return result;
}

long hold_rename(Target& from, Target& to, unsigned flags) {
  const FileId id = FileId::of(from.status);
  if (!S_ISREG(from.status.st_mode) || !job().sinks.might_have(id) || flags & ~RENAME_NOREPLACE)
    return kUseMount;
  if (to.present && (!S_ISREG(to.status.st_mode) || FileId::of(to.status) == id)) return kUseMount;
  const Folder left(from), entered(to);
  Path paths, second;
  if (absolute_local_path(from.base, from.path, paths) < 0 ||
      absolute_local_path(to.base, to.path, second) < 0)
    return kUseMount;
  // Two folders may be on two mounts, and a name outside the job's own may be taken at any time.
  const bool temporary = is_temporary(paths.text()) && is_temporary(second.text());
  const bool sure_to_succeed =
      may_change_name(from, left) && may_change_name(to, entered) &&
      (temporary ? left.id().device == entered.id().device : left.id() == entered.id() && !flags);
  if (!sure_to_succeed || !paths.append(std::string_view("\0", 1)) || !paths.append(second.text()))
    return kUseMount;
  return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    Sinks& sinks = job().sinks;
    if (job().journal.released != from.released) return kRestart;
    AHEAD_PASS(confirm_name(from, left));
    AHEAD_PASS(confirm_name(to, entered));
    Sink* file = sinks.find(id);
    if (!file || file->kind != Sink::Kind::file) return kUseMount;
    const Risk risk = temporary ? Risk::none : Risk::decisive;
    AHEAD_PASS(admit_effect(risk));
    // A held name's status comes from here.
    file->status.st_mode = from.status.st_mode;
    file->status.st_nlink = from.status.st_nlink;
    file->status.st_uid = from.status.st_uid, file->status.st_gid = from.status.st_gid;
    Output& vacated =
        hold(Output::Action::vacate, nullptr, {}, temporary ? Risk::none : Risk::check);
    sinks.name(vacated, left.id(), from.name);
    if (to.present) sinks.note_removal(vacated, to.status);
    sinks.name(hold(Output::Action::rename, file, paths.text(), risk), entered.id(), to.name);
    return 0;
  });
}

long remove_local_file(Target& target) {
  const Folder folder(target);
  Path absolute;
  const bool sure_to_succeed = may_change_name(target, folder) &&
                               absolute_local_path(target.base, target.path, absolute) == 0;
  const auto hold_removal = [&]() REQUIRES_JOB_LOCK -> long {
    const Risk risk = is_temporary(absolute.text()) ? Risk::none : Risk::decisive;
    AHEAD_PASS(confirm_name(target, folder));
    AHEAD_PASS(admit_effect(risk));
    Output& output = hold(Output::Action::remove, nullptr, absolute.text(), risk);
    job().sinks.name(output, folder.id(), target.name);
    job().sinks.note_removal(output, target.status);
    return 0;
  };
  const bool is_direct = sure_to_succeed && is_committed() && !target.held;
  if (sure_to_succeed && !is_direct) {
    if (const long held = with_job_lock(hold_removal); held != kMustWait) return held;
  }
  AHEAD_PASS(is_direct ? wait_until_committed("unlink") : wait_until_files_committed("unlink"));
  job().plain_folders_generation += S_ISLNK(target.status.st_mode);
  return change_now(std::array{&target}, syscall_args(SYS_unlinkat, target.base, target.path, 0));
}

}  // namespace ahead::run

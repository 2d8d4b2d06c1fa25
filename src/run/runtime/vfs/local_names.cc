// Changing names on local disk, and opening files there. See local.h.

#include <unistd.h>

#include "run/runtime/kernel/originals.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/vfs/local_view.h"
#include "run/runtime/vfs/protections.h"

namespace ahead::run {
namespace {

using Action = Output::Action;
using File = LocalView::File;

// The kernel's descriptor has neither, so that the supervisor can write any bytes anywhere through
// it.
constexpr int kOurFlags = O_APPEND | O_DIRECT;
constexpr int kOnlyForOpen = O_CLOEXEC | O_CREAT | O_EXCL | O_TRUNC | O_NOCTTY;

bool writes(int flags) { return (flags & O_ACCMODE) != O_RDONLY; }

// Without the supplementary groups. What the rules then forbid is left to the kernel.
Identity local_user() {
  return {.uid = static_cast<uid_t>(sys(SYS_geteuid)), .gid = static_cast<gid_t>(sys(SYS_getegid))};
}

// A committed process has the kernel make its change at once, as any outsider would. But in the
// job's own folders the overlay alone decides who was first, so every change goes through it.
bool is_worth_holding(std::span<Target* const> targets) {
  return !is_committed() || std::ranges::any_of(targets, [](const Target* target) {
    // The kernel does not know whether such a folder is empty.
    const bool has_held_names = target->present && target->is_folder() &&
                                might_have_held_changes(FileId::of(target->status));
    return target->held || has_held_names || is_private(target->zone);
  });
}

long install_file(OwnedFd& fd, const Target& target, int flags, Description* deferred = nullptr) {
  AHEAD_PASS(await_verdict());
  // Nobody can run a program while a checkpoint has it open for writing.
  program().touches_outside |= writes(flags) && !deferred && !is_private(target.zone);
  return install(fd, {.kind = Descriptor::Kind::local,
                      .cloexec = (flags & O_CLOEXEC) != 0,
                      .is_folder = S_ISDIR(target.status.st_mode),
                      .is_gconv_cache = target.name == "gconv-modules.cache",
                      .zone = target.zone,
                      .found_at = target.found_at,
                      .is_stand_in = deferred != nullptr,
                      .shared = deferred,
                      .own = {.flags = flags & ~kOnlyForOpen},
                      .id = FileId::of(target.status),
                      .logged_at = target.logged_at});
}

// Whether a link or a rename has one name in the job's own folders and the other outside them.
bool crosses_zones(std::span<Target* const> targets) {
  const Zone from = targets.front()->zone, to = targets.back()->zone;
  return from != to && (is_own_or_declared(from) || is_own_or_declared(to));
}

// For such a call. What it brings into the job's own folders counts too, if a name stays outside.
void expose(std::span<Target* const> targets, bool is_link, bool is_exchange) REQUIRES_JOB_LOCK {
  for (const Target* target : targets) {
    if (!target->present) continue;
    const FileId id = FileId::of(target->status);
    const Overlay::Node* node = job().overlay.find(local_ino(id));
    // Outsiders may have opened it, or anything below it, while it lay elsewhere.
    const bool comes_in =
        (is_exchange || target == targets.front()) && !is_own_or_declared(target->zone);
    if (target->is_folder()) {
      job().local.exposures.note_folder();
      if (comes_in || job().local.has_second_names) job().local.has_lost_privacy = true;
    } else {
      const uint64_t links = node ? node->now.links : target->status.st_nlink;
      job().local.exposures.note_file(id, is_link || links > 1 || comes_in);
    }
  }
}

// While it lives, no other process holds a change of local names. See LocalDisk::name_changer.
class NameChanger {
 public:
  NameChanger() = default;
  NameChanger(const NameChanger&) = delete;
  ~NameChanger() {
    if (!has_begun_) return;
    const JobLock lock;
    for (const Ino ino : inos_) job().overlay.note_kernel_change(ino);
    job().local.name_changer = 0;
    job().journal.progress.notify();
  }

  // kRestart if a change that concerns these names has been held since we looked.
  long begin(std::span<Target* const> targets, bool concerns_folder) {
    AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
      if (is_kernel_changing_names()) return need_progress("another change of local names");
      job().local.name_changer = program().real_pid;
      return has_begun_ = true, 0;
    }));
    // The kernel's path may lead through a folder that a held change is about to move or remove.
    // And the overlay's count of a folder's links would miss a subfolder that the kernel made.
    if (job().overlay.has_local_folder_names() || concerns_folder)
      AHEAD_PASS(wait_until_files_committed("a held change to a local folder"));
    for (size_t i = 0; i < targets.size(); i++) {
      Path path;
      folder_path_of(*targets[i], path);
      struct stat status;
      if (sys(SYS_newfstatat, targets[i]->base, path.c_str(), &status, 0) == 0)
        inos_[2 * i] = job().local.inos.assign(FileId::of(status));
      if (sys(SYS_newfstatat, targets[i]->base, targets[i]->path, &status, AT_SYMLINK_NOFOLLOW) ==
          0)
        inos_[2 * i + 1] = job().local.inos.assign(FileId::of(status));
    }
    const JobLock lock;
    for (size_t i = 0; i < targets.size(); i++) {
      const Overlay::Node* named = job().overlay.find(inos_[2 * i + 1]);
      if (job().overlay.find(inos_[2 * i], targets[i]->name) || (named && !named->names.empty()))
        return kRestart;
    }
    return 0;
  }

 private:
  bool has_begun_ = false;
  Ino inos_[4] = {};  // for each target, its folder and what it names
};

// Has the kernel change names. In the job's own folders held changes are not guesses, and could not
// be rolled back if this one came between them and their making.
long call_with_names(std::span<Target* const> targets, const SyscallArgs& call) {
  AHEAD_PASS(spare_original(call));
  DirectNameChange changes[2];
  AHEAD_CHECK(targets.size() <= std::size(changes));
  for (size_t i = 0; i < targets.size(); i++) AHEAD_PASS(changes[i].begin(*targets[i]));
  NameChanger changer;
  const auto is_folder = [](const Target* one) { return one->present && one->is_folder(); };
  if (std::ranges::any_of(targets, [](const Target* one) { return is_own_or_declared(one->zone); }))
    AHEAD_PASS(changer.begin(
        targets, call.number == SYS_mkdirat || std::ranges::any_of(targets, is_folder)));
  const long* a = call.arguments;
  // Beforehand for those who have the file open, and afterwards for those who found it meanwhile.
  const auto expose_if_crossing = [&] {
    if (targets.empty() || !crosses_zones(targets)) return;
    const JobLock lock;
    expose(targets, call.number == SYS_linkat,
           call.number == SYS_renameat2 && a[4] & RENAME_EXCHANGE);
  };
  expose_if_crossing();
  const long result = with_all_room([&] { return sys(call.number, a[0], a[1], a[2], a[3], a[4]); });
  expose_if_crossing();
  const auto moves_paths = [](const Target* target) {
    return target->present && !S_ISREG(target->status.st_mode);
  };
  // A new folder may have the inode number of one that a remembered path started from.
  if (call.number == SYS_symlinkat || call.number == SYS_mkdirat ||
      std::ranges::any_of(targets, moves_paths))
    job().local.folders_changed++;
  return result;
}

// After the kernel has changed these names. A held change of the same name may have been made just
// before, and must not hide ours from our own next look while it is still in the overlay.
void await_held_namesakes(std::span<Target* const> targets) {
  if (job().journal.last_local <= job().journal.released) return;
  for (const Target* target : targets) {
    Path path;
    folder_path_of(*target, path);
    struct stat folder;
    if (sys(SYS_newfstatat, target->base, path.c_str(), &folder, 0) < 0) continue;
    Position held_at = 0;
    if (const JobLock lock; job().overlay.find(local_ino(FileId::of(folder)), target->name))
      held_at = job().journal.last_local;
    if (held_at == 0) continue;
    retry_on_restart(
        [&] { return wait_until_committed("a name that changes in two ways", held_at); });
  }
}

// Finds a staging folder in which a new file gets just the owner, mode and rights that it would get
// in the folder at `path`, and from which it can be moved there.
long find_staging(int base, const char* path, const StagingFolder*& staging) {
  const OwnedFd folder(sys(SYS_openat, base, path, O_PATH | O_DIRECTORY | O_CLOEXEC));
  Path link;
  set_path_by_descriptor(link, static_cast<int>(folder.get()));
  const std::optional<uint64_t> mount = mount_of_ordinary_folder(link.c_str());
  if (!mount) return kMustWait;
  for (const StagingFolder& candidate : job().local.staging) {
    if (candidate.mount_id == mount)
      return staging = &candidate, candidate.has_label_of(link.c_str()) ? 0 : kMustWait;
  }
  // Not even an empty folder may appear on account of a wrong guess.
  AHEAD_PASS(wait_until_committed("a new file on another local disk"));
  for (StagingFolder& candidate : job().local.staging) {
    if (candidate.mount_id == 0 && candidate.make(mount)) break;
  }
  return kMustWait;
}

// A new folder, symbolic link or FIFO in a staging folder. It is removed unless it is kept.
class Staged {
 public:
  Staged() = default;
  Staged(const Staged&) = delete;
  ~Staged() {
    if (place_.number) sys(SYS_unlinkat, AT_FDCWD, path_.c_str(), is_folder_ ? AT_REMOVEDIR : 0);
  }

  long make(const Target& target, const Mutation& creation, LocalView& view, File*& file) {
    is_folder_ = S_ISDIR(creation.mode);
    // Moving a folder takes the right to write it.
    if (!S_ISLNK(creation.mode) && !S_ISFIFO(creation.mode) &&
        (!is_folder_ || ~creation.mode & S_IRWXU))
      return kMustWait;
    // A watcher would hear that it was moved in, and not that it was created. A link is linked in.
    if (!S_ISLNK(creation.mode) && !is_private(target.zone)) return kMustWait;
    folder_path_of(target, path_);
    const StagingFolder* staging;
    AHEAD_PASS(find_staging(target.base, path_.c_str(), staging));
    const uint64_t number = ++job().local.last_staged;
    path_.assign(staging->path), path_.append("/"), path_.append(Decimal(number));
    // The link's text is the program's, and so ends in a zero byte.
    if ((is_folder_                ? sys(SYS_mkdir, path_.c_str(), creation.mode & 07777)
         : S_ISFIFO(creation.mode) ? sys(SYS_mknod, path_.c_str(), creation.mode, 0)
                                   : sys(SYS_symlink, creation.data.data(), path_.c_str())) < 0)
      return kMustWait;
    place_ = {staging, number};
    opened_.reset(sys(SYS_open, path_.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
    struct stat status;
    if (sys(SYS_fstat, opened_.get(), &status) < 0) return kMustWait;
    return view.add_new(static_cast<int>(opened_.get()), status, file);
  }

  Sink::Staged keep() { return std::exchange(place_, {}); }

 private:
  Path path_;
  Sink::Staged place_;
  bool is_folder_ = false;
  OwnedFd opened_{-1};
};

// What a new inode is like is the kernel's word, since it is real already.
void describe_new(const File& file, Mutation& creation) {
  creation.ino = file.ino;
  creation.mode = file.status.st_mode;
  creation.time = to_time(file.status.st_mtim);
}

long add_old(const Target& target, bool is_destroyed, LocalView& view, File*& file) {
  if (!target.present) return 0;
  AHEAD_PASS(view.add_target(target, file));
  return is_destroyed && target.is_folder() ? LocalView::find_out_if_empty(target, *file) : 0;
}

long require_room_to_defer() REQUIRES_JOB_LOCK {
  return job().supervisor_files.has_room(SupervisorFiles::Claim::optional) ? 0 : kMustWait;
}

// Has the supervisor open the file when it makes the change, and keep the description for us.
Description* defer_open(LocalChange& change, int flags) REQUIRES_JOB_LOCK {
  change.opens = true;
  change.open_flags = flags & ~(kOnlyForOpen | kOurFlags);
  change.opened = &Description::open(actor(), process(), {.flags = flags & ~kOnlyForOpen});
  change.opened->is_deferred = true;
  change.opened->count_kernel_fd();
  if (actor().antecedents.change < change.at && change.risk == Risk::none)
    change.opened->guarded_file = change.sink->id;
  return change.opened;
}

// Closing a descriptor ends the process's fcntl locks on its file, and so would replacing a
// stand-in.
bool may_defer_open() { return !program().took_local_locks; }

long open_as_found(const Target& target, int flags) {
  return target.held ? open_held(FileId::of(target.status), flags)
                     : sys(SYS_openat, target.base, target.path, flags);
}

bool is_append_only(int fd) {
  struct statx status;
  return sys(SYS_statx, fd, "", AT_EMPTY_PATH, 0, &status) == 0 &&
         status.stx_attributes & STATX_ATTR_APPEND;
}

// Returns the stand-in.
long open_deferred(Target& target, int flags) {
  const bool reads = (flags & O_ACCMODE) != O_WRONLY;
  if (!may_defer_open() || !target.has_plain_name()) return kMustWait;
  if (writes(flags) || flags & O_TRUNC) {
    const long allowed = require_local(W_OK, target, AT_EACCESS);
    if (allowed < 0) return allowed == kRestart ? allowed : kMustWait;
  }
  const int stand_in_flags = (reads ? O_RDONLY : O_PATH) | O_NOFOLLOW | (flags & O_CLOEXEC);
  const FileId id = FileId::of(target.status);
  OwnedFd stand_in(open_as_found(target, stand_in_flags));
  if (stand_in.get() < 0) return stand_in.get() == kRestart ? kRestart : kMustWait;
  if (writes(flags) && saves_at_close(static_cast<int>(stand_in.get()), id)) return kMustWait;
  if (writes(flags) && is_append_only(static_cast<int>(stand_in.get()))) return kMustWait;

  LocalView view;
  File *file, *folder;
  AHEAD_PASS(view.add_descriptor(static_cast<int>(stand_in.get()), id, target.zone, false, file));
  AHEAD_PASS(view.add_folder_of(target, folder));
  const Mutation truncation{.verb = Verb::resize,
                            .time = read_clock(CLOCK_REALTIME),
                            .ino = file->ino,
                            .folder = folder->ino,
                            .name = target.name};
  // A reader loses nothing if the open fails, for it can go on with its stand-in.
  const bool may_fail = (writes(flags) || flags & O_TRUNC) && !is_private(target);
  const Risk risk = may_fail ? Risk::decisive : Risk::none;
  Description* description;
  AHEAD_PASS(view.run([&]() REQUIRES_JOB_LOCK -> long {
    const bool truncates = flags & O_TRUNC;
    AHEAD_PASS(require_room_to_defer());
    AHEAD_PASS(view.prepare(truncates ? &truncation : nullptr, Identity{}, risk));
    LocalChange& change =
        view.record(truncates ? Action::change_local : Action::open_local, truncation, file, risk);
    description = defer_open(change, flags);
    job().overlay.apply(change);
    return 0;
  }));
  return install_file(stand_in, target, flags, description);
}

long open_now(Target& target, int flags, mode_t mode, const char* reason) {
  AHEAD_PASS(is_committed() && !target.held && !might_have_held_changes(FileId::of(target.status))
                 ? wait_until_committed(reason)
                 : wait_until_files_committed(reason));
  DirectChange truncation;
  if (flags & O_TRUNC && target.present && S_ISREG(target.status.st_mode))
    AHEAD_PASS(truncation.begin(FileId::of(target.status)));
  const int no_links = target.kernel_follows ? 0 : O_NOFOLLOW;
  Target* const named = &target;
  // A name that was there when we looked may have gone since, and then the kernel makes it anew.
  const auto open_with = [&](int real_flags) {
    return call_with_names(
        {&named, !target.present || flags & O_CREAT},
        syscall_args(SYS_openat, target.base, target.path, real_flags | no_links, mode));
  };
  OwnedFd opened(open_with(flags & ~kOurFlags));
  // After `chattr +a`, a file can be opened in no other way.
  if (opened.get() == -EPERM && flags & O_APPEND) opened.reset(open_with(flags & ~O_DIRECT));
  // A link has been put there since we looked, which may lead into the share.
  if (opened.get() == -ELOOP && !S_ISLNK(target.status.st_mode)) return kRestart;
  AHEAD_PASS(opened.get());
  AHEAD_PASS(sys(SYS_fstat, opened.get(), &target.status));
  if (flags & O_TRUNC) note_direct_change(FileId::of(target.status));
  if (flags & O_CREAT) await_held_namesakes({&named, 1});
  return install_file(opened, target, flags);
}

// For a reader, or for a file that only the job can see.
long open_at_once(Target& target, int flags) {
  const FileId id = FileId::of(target.status);
  const int real_flags = (flags & ~(kOurFlags | O_CREAT | O_EXCL | O_TRUNC)) |
                         (target.kernel_follows ? 0 : O_NOFOLLOW);
  OwnedFd opened(open_as_found(target, real_flags));
  // A held chmod may allow it.
  if (opened.get() == -EACCES && might_have_held_changes(id)) return kMustWait;
  if (opened.get() == -EPERM && flags & O_APPEND) return kMustWait;
  AHEAD_PASS(opened.get());
  // What we looked at may have been replaced since, which matters if the job holds writes for
  // either file. Installed software is spared the question.
  const bool may_be_written =
      target.zone != Zone::system && !is_kernels(target.zone) && S_ISREG(target.status.st_mode);
  if (!target.held && (writes(flags) || may_be_written))
    AHEAD_PASS(sys(SYS_fstat, opened.get(), &target.status));
  if (flags & O_TRUNC && S_ISREG(target.status.st_mode)) {
    const Descriptor file{
        .zone = target.zone, .found_at = target.found_at, .id = FileId::of(target.status)};
    AHEAD_PASS(resize_local(static_cast<int>(opened.get()), file, 0));
  }
  return install_file(opened, target, flags);
}

long try_to_open(Target& target, int flags) {
  const FileId id = FileId::of(target.status);
  // It could be reached only under a number, which /proc would show and a later watcher would hear.
  const bool is_nameless =
      target.held && is_own_or_declared(target.zone) && S_ISREG(target.status.st_mode);
  if (is_nameless && flags & O_PATH) return kMustWait;
  if (flags & O_PATH || S_ISLNK(target.status.st_mode)) return open_at_once(target, flags);
  const bool reads = (flags & O_ACCMODE) != O_WRONLY, changes = writes(flags) || flags & O_TRUNC;
  if (!S_ISREG(target.status.st_mode)) return open_at_once(target, flags);
  // Here the path is at hand, so this saves the first read from finding one.
  if (reads && !(flags & O_TRUNC)) AHEAD_PASS(note_look_at_content(target));
  // The kernel does not know of a held chmod that forbids it.
  if (job().overlay.last_change_of_local_mode() > job().journal.released &&
      might_have_held_changes(id))
    AHEAD_PASS(require_local((reads ? R_OK : 0) | (changes ? W_OK : 0), target, AT_EACCESS));
  if (flags & O_TRUNC && !writes(flags)) return kMustWait;
  if (is_nameless) return open_deferred(target, flags);
  // Somebody may watch the whole disk, and would hear that the file is closed.
  const bool is_heard = changes && target.zone == Zone::temporary && !is_committed();
  // Such an open cannot fail, and only the kernel knows whether somebody is running a program.
  if (is_heard && is_private(target) && target.status.st_mode & 0111) return kMustWait;
  if (is_private(target))
    return is_heard ? open_deferred(target, flags) : open_at_once(target, flags);
  if (!changes) {
    // A file that is still in a staging folder would go by that folder's name in /proc.
    const long deferred = target.held ? open_deferred(target, flags) : kMustWait;
    return deferred == kMustWait ? open_at_once(target, flags) : deferred;
  }
  return is_committed() && !might_have_held_changes(id) ? kMustWait : open_deferred(target, flags);
}

// Opens a file that has no name, as if in the folder at `path`. Those who watch a folder hear when
// such a file in it is closed, so it is made in a staging folder.
long open_unnamed(const Target& target, const char* path, int flags, mode_t mode, bool gets_name) {
  const bool is_own = is_private(target.zone);
  const bool may_be_watched = !is_own || (gets_name && target.zone == Zone::temporary &&
                                          job().local.staging[0].mount_id != 0);
  const StagingFolder* staging;
  const long found = may_be_watched ? find_staging(target.base, path, staging) : kMustWait;
  if (found == kMustWait && is_own) return sys(SYS_openat, target.base, path, flags, mode);
  AHEAD_PASS(found);
  if (sys(SYS_faccessat2, target.base, path, W_OK | X_OK, AT_EACCESS) < 0) return kMustWait;
  return sys(SYS_open, staging->path, flags, mode);
}

// Under the same number.
long reopen_for_reading(const OwnedFd& file, int flags) {
  Path link;
  set_path_by_descriptor(link, static_cast<int>(file.get()));
  const OwnedFd reader(sys(SYS_open, link.c_str(), O_RDONLY | O_CLOEXEC));
  return reader.get() < 0 || sys(SYS_dup3, reader.get(), file.get(), flags) < 0 ? kMustWait : 0;
}

long hold_creation(Target& target, int flags, mode_t mode) {
  const bool is_own = is_private(target.zone);
  const Identity user = local_user();
  // The supervisor opens it by name, which unlike creating it takes the right to do so.
  const mode_t needed = (writes(flags) ? S_IWUSR : 0) | S_IRUSR;
  if (!is_own && (!may_defer_open() || (!user.is_root() && needed & ~(mode & ~program().umask))))
    return kMustWait;
  Path path;
  folder_path_of(target, path);
  OwnedFd unnamed(open_unnamed(target, path.c_str(),
                               O_TMPFILE | O_RDWR | (flags & (O_CLOEXEC | O_SYNC)), mode, true));
  struct stat status;
  if (unnamed.get() < 0 || sys(SYS_fstat, unnamed.get(), &status) < 0)
    return unnamed.get() == kRestart ? kRestart : kMustWait;
  if (saves_at_close(static_cast<int>(unnamed.get()), FileId::of(status))) return kMustWait;

  // Checkpoints and the supervisor keep this descriptor for a while, and nobody can run a program
  // that is open for writing.
  AHEAD_PASS(reopen_for_reading(unnamed, flags & O_CLOEXEC));

  LocalView view;
  File *file, *folder;
  AHEAD_PASS(view.add_new(static_cast<int>(unnamed.get()), status, file));
  AHEAD_PASS(view.add_folder_of(target, folder));
  AHEAD_PASS(note_look_at_folder_of(target, folder->id));
  Mutation creation{.verb = Verb::create, .folder = folder->ino, .name = target.name};
  describe_new(*file, creation);
  Description* description = nullptr;
  AHEAD_PASS(view.run([&]() REQUIRES_JOB_LOCK -> long {
    const Risk risk = is_own ? Risk::none : Risk::decisive;
    AHEAD_PASS(require_room_to_defer());
    AHEAD_PASS(view.prepare(&creation, user, risk));
    LocalChange& change = view.record(Action::change_local, creation, file, risk);
    // Even in a private folder, since /proc and a later watcher go by the name that was opened.
    description = defer_open(change, flags);
    job().overlay.apply(change);
    return 0;
  }));
  target.status = status;
  return install_file(unnamed, target, flags, description);
}

}  // namespace

long hold_name_change(Mutation mutation, std::span<Target* const> targets) {
  if (mutation.verb == Verb::link && is_own_or_declared(targets.back()->zone))
    job().local.has_second_names = true;
  if (!is_worth_holding(targets)) return kMustWait;
  const Target &first = *targets.front(), &last = *targets.back();
  const bool is_own = is_private(first.zone) && is_private(last.zone);
  // A new $TMPDIR in its stead may be open to other users: see change_names_now().
  if (first.present && FileId::of(first.status) == job().settings.temp_folder_id &&
      first.zone == Zone::temporary)
    return kMustWait;
  // What lies below such a folder would change its zone.
  const bool moves_folder =
      mutation.verb == Verb::rename && (first.is_folder() || (last.present && last.is_folder()));
  if (moves_folder && is_private(first.zone) != is_private(last.zone)) return kMustWait;

  // On overlayfs, a folder from a lower layer cannot be renamed.
  if (moves_folder && first.zone == Zone::declared && !first.held) return kMustWait;
  if (mutation.verb == Verb::link && !are_on_one_mount(first, last)) return kMustWait;

  LocalView view;
  Staged staged;
  File *subject = nullptr, *folder, *to_folder, *replaced = nullptr;
  const Target& named = mutation.verb == Verb::link ? last : first;
  AHEAD_PASS(view.add_folder_of(named, folder));
  mutation.folder = folder->ino, mutation.name = named.name;
  mutation.time = read_clock(CLOCK_REALTIME);
  if (mutation.verb == Verb::create) {
    AHEAD_PASS(staged.make(first, mutation, view, subject));
    describe_new(*subject, mutation);
  } else {
    // A file that is reached through /proc may have lost its last name.
    if (!first.has_plain_name()) return kMustWait;
    AHEAD_PASS(add_old(first, mutation.verb == Verb::remove, view, subject));
    mutation.ino = subject->ino;
  }
  if (mutation.verb == Verb::rename) {
    AHEAD_PASS(view.add_folder_of(last, to_folder));
    AHEAD_PASS(add_old(last, !mutation.has(Mutation::kExchange), view, replaced));
    mutation.to_folder = to_folder->ino, mutation.to_name = last.name;
    // As between two subvolumes of btrfs.
    if (to_folder->id.device != folder->id.device) return kMustWait;
  }
  if (!last.present)
    AHEAD_PASS(note_look_at_folder_of(*targets.back(),
                                      (mutation.verb == Verb::rename ? to_folder : folder)->id));

  const Identity user = local_user();
  const Risk risk = is_own ? Risk::none : Risk::decisive;
  return view.run([&]() REQUIRES_JOB_LOCK -> long {
    AHEAD_PASS(view.prepare(&mutation, user, risk));
    LocalChange& change = view.record(Action::change_local, mutation, subject, risk);
    if (mutation.verb == Verb::create) change.sink->staged = staged.keep();
    if (replaced) change.replaced = replaced->id;
    job().overlay.apply(change);
    if (crosses_zones(targets))
      expose(targets, mutation.verb == Verb::link, mutation.has(Mutation::kExchange));
    return 0;
  });
}

long change_names_now(std::span<Target* const> targets, const SyscallArgs& call,
                      const char* reason) {
  // Other users cannot pass the gate, and a new mode, owner or name may be meant to let them in.
  if (std::ranges::any_of(targets, [](const Target* one) {
        return one->present && FileId::of(one->status) == job().settings.temp_folder_id;
      }))
    AHEAD_PASS(open_temp_folder());
  // Others' held changes in the job's own folders count on coming first. Elsewhere they are
  // guesses, and this call is just another outsider's.
  AHEAD_PASS(is_worth_holding(targets) ? wait_until_files_committed(reason)
                                       : wait_until_committed(reason));
  AHEAD_PASS(wait_until_streams_drained());
  const long result = call_with_names(targets, call);
  if (result >= 0) await_held_namesakes(targets);
  return result;
}

long open_local_file(Target& target, int flags, mode_t mode) {
  // Only open_now() gives the kernel the program's O_CREAT.
  const bool needs_kernel = flags & O_CREAT && might_refuse_to_create(target);
  const long opened = needs_kernel ? kMustWait : try_to_open(target, flags);
  return opened == kMustWait ? open_now(target, flags, mode, "opening a local file") : opened;
}

long create_local_file(Target& target, int flags, mode_t mode) {
  if (!target.has_plain_name()) return -EISDIR;
  target.status = {};
  const long held =
      is_worth_holding(std::array{&target}) ? hold_creation(target, flags, mode) : kMustWait;
  if (held != kMustWait) return held;
  AHEAD_PASS(require_local_folder(target));
  return open_now(target, flags, mode, "creating a local file");
}

long create_unnamed_local_file(Target& folder, int flags, mode_t mode) {
  if (folder.held) AHEAD_PASS(reach_held_folder(folder));
  OwnedFd opened(is_committed()
                     ? kMustWait
                     : open_unnamed(folder, folder.path, flags & ~kOurFlags, mode, false));
  if (opened.get() == kRestart) return kRestart;
  // Nobody else can ever find it.
  if (flags & O_EXCL) folder.zone = Zone::own;
  if (opened.get() < 0) return open_now(folder, flags, mode, "creating a local file");
  AHEAD_PASS(sys(SYS_fstat, opened.get(), &folder.status));
  return install_file(opened, folder, flags);
}

long replace_stand_in(int fd) {
  if (!descriptor(fd).is_stand_in) return 0;
  Description& description = *descriptor(fd).shared;
  AHEAD_PASS(wait_until_committed("opening a local file", description.opened_at));
  const OwnedFd real(description.kernel_fd < 0 ? -ENOENT : fetch_description(description));
  if (real.get() != -ENOENT) AHEAD_PASS(real.get());
  for (int other = 0; other < program().descriptor_end; other++) {
    Descriptor& file = descriptor(other);
    if (file.shared != &description) continue;
    if (real.get() >= 0) AHEAD_PASS(replace_descriptor(other, real.get(), file.cloexec));
    file.is_stand_in = false;
    program().touches_outside |= file.may_write() && !is_private(file.zone);
  }
  return 0;
}

}  // namespace ahead::run

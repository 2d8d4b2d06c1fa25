// The attributes and bytes of local files, as the job sees them. See local.h.
#include <linux/fs.h>
#include <sys/uio.h>
#include <unistd.h>
#include <tuple>

#include "run/runtime/kernel/originals.h"
#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/kernel/stall.h"
#include "run/runtime/vfs/direct_write.h"
#include "run/runtime/vfs/early_waits.h"
#include "run/runtime/vfs/local_view.h"

namespace ahead::run {
namespace {

using Action = Output::Action;
using File = LocalView::File;

constexpr long kNothingHeld = -ENODATA;
constexpr size_t kLargestHeld = 1 * kMiB;  // a read or write is copied under the job's lock

constexpr uint64_t kSizeThatAnyDiskAllows = UINT32_MAX;  // FAT's limit

// open() has checked the right to write, so the rules need not ask who the user is.
constexpr Identity kAnybody{};

// See wire/local/redo_log.h. The log is gone once $TMPDIR has been opened.
long sync_redo_log() {
  Path path = job().settings.hidden_folder;
  path.append("/../redo");
  const OwnedFd log(open_own(path.c_str(), O_RDONLY));
  if (log.get() < 0) return log.get() == -ENOENT ? 0 : log.get();
  return sys(SYS_fdatasync, log.get());
}

long observe_file(Overlay::Node& node) REQUIRES_JOB_LOCK {
  return node.outdated ? need_progress("a file that is written in two ways") : observe(node);
}

// A file that is also one of the job's inherited streams, as in `ahead run script > log`.
long await_own_output(FileId id) REQUIRES_JOB_LOCK {
  const Sink* sink = job().sinks.find(id);
  return sink && sink->kind != Sink::Kind::file ? need_progress("reading the job's own output") : 0;
}

// If an outsider has changed the file's size, only the kernel will know what comes of that and the
// held writes.
long notice_outsiders(Overlay::Node& node, const Target& target) REQUIRES_JOB_LOCK {
  if (target.held || is_private(target) || !node.now.is_file() ||
      static_cast<uint64_t>(target.status.st_size) == node.saved.size)
    return 0;
  // Our own writes may be reaching the disk just now.
  Journal& journal = job().journal;
  if (journal.passed > journal.released) return need_progress("held output", journal.progress);
  node.outdated = true;
  return 0;
}

// The kernel's status is newer than the node's, so only what the job has changed is taken from the
// node. The status of a held name, though, is as old as the node.
void lay_over(const Overlay::Node& node, bool is_held, struct stat& status) {
  const Inode &now = node.now, &saved = node.saved;
  const bool takes_all = is_held || saved.ino == Ino::none;
  const bool has_new_content = takes_all || now.content_version != saved.content_version;
  if (takes_all || now.access_version != saved.access_version)
    status.st_mode = now.mode, status.st_nlink = now.links;
  // Some file systems, such as btrfs, do not count a folder's subfolders.
  if (now.is_folder() && has_new_content && status.st_nlink >= 2) status.st_nlink = now.links;
  if (now.is_file() && has_new_content) {
    status.st_size = static_cast<off_t>(now.size);
    status.st_blocks = std::max(status.st_blocks, (status.st_size + 511) / 512);
  }
  if (takes_all || now.atime != saved.atime) status.st_atim = to_span(now.atime);
  if (has_new_content || now.mtime != saved.mtime) status.st_mtim = to_span(now.mtime);
  status.st_ctim = to_span(now.ctime);
}

// Every compiler asks for the status of the job's temporary folder, and must not come to depend on
// the temporary files of all the others. So its times show only the names that the asker knows of.
long lay_over_busy(Overlay::Node& folder, struct stat& status) REQUIRES_JOB_LOCK {
  Overlay::Name* last = nullptr;
  for (Overlay::Name& name : folder.names) {
    const Process* maker = name.stamp.maker();
    if (name.moves_paths) AHEAD_PASS(observe(name));
    const bool is_known = name.moves_paths || !maker || maker->shares_fate_of(actor());
    if (is_known && (!last || name.stamp.at() > last->stamp.at())) last = &name;
  }
  if (status.st_nlink >= 2) status.st_nlink = folder.now.links;
  if (!last) return 0;
  AHEAD_PASS(observe(*last));
  for (timespec* time : {&status.st_mtim, &status.st_ctim})
    *time = to_span(std::max(to_time(*time), last->time));
  return 0;
}

// Sets `until` if only the kernel will know, once that position has been released.
long find_own_output(Target& target, Position& until) REQUIRES_JOB_LOCK {
  struct stat& status = target.status;
  Sink* sink = job().sinks.find(FileId::of(status));
  if (!sink || sink->kind == Sink::Kind::file || !S_ISREG(status.st_mode)) return 0;
  // An outsider may yet append before the held output.
  until = sink->last_use;
  return 0;
}

// The part of the file that no held write covers is read first, without the job's lock.
long read_held(int fd, FileId id, bool is_public, std::span<char> bytes, uint64_t offset) {
  const Ino ino = local_ino(id);
  UserBuffer room(bytes);
  room.fit(64 * kKiB);
  uint64_t wanted = 0, asked = 0, got = 0, asked_at = 0;
  for (;;) {
    const long result = with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
      AHEAD_PASS(await_own_output(id));
      Overlay::Node* node = job().overlay.find(ino);
      if (!node) return kNothingHeld;
      if (is_public) AHEAD_PASS(await_release_if_made(node->last_change));
      AHEAD_PASS(observe_file(*node));
      const long size = room.fit(node->now.size - std::min(node->now.size, offset));
      AHEAD_PASS(size);
      wanted = node->body.showing_through(offset, size, node->saved.size);
      if (wanted > 0 && (wanted > asked || job().overlay.retired().has_changed(ino, asked_at)))
        return kReadKernel;
      const uint64_t saved = std::min(got, wanted);
      const auto lay_over = [&]() REQUIRES_JOB_LOCK {
        memset(bytes.data() + saved, 0, size - saved);
        node->body.lay_over(room.first(size), offset);
      };
      return try_using(room.first(size), lay_over) ? size : -EFAULT;
    });
    if (result != kReadKernel) return result;
    asked_at = job().overlay.retired().now(), asked = wanted;
    const long length = sys(SYS_pread64, fd, bytes.data(), asked, offset);
    AHEAD_PASS(length);
    got = length;
  }
}

bool must_hold(const Descriptor& file) {
  return !is_committed() || job().sinks.might_have(file.id);
}

// A description that the supervisor has opened is used only for what goes through it, since whoever
// watches the file hears when it is closed.
Description* opened_by_supervisor(const Descriptor& file) {
  return file.shared && file.shared->is_deferred ? file.shared : nullptr;
}

// Runs `attempt(view, subject)` for a change through a writable descriptor.
long hold_through(int fd, const Descriptor& file, auto attempt) {
  if (saves_at_close(fd, file.id)) return kMustWait;
  const bool is_memfd = file.id.device == job().reserves.memory_device;
  if (is_memfd && sys(SYS_fcntl, fd, F_GET_SEALS) & ~F_SEAL_SEAL) return kMustWait;
  LocalView view;
  File* subject;
  AHEAD_PASS(view.add_descriptor(fd, file.id, file.zone, !opened_by_supervisor(file), subject));
  return view.run([&]() REQUIRES_JOB_LOCK -> long { return attempt(view, subject); });
}

void finish(LocalChange& change, const Descriptor& file) REQUIRES_JOB_LOCK {
  change.opened = opened_by_supervisor(file);
  if (change.opened) change.opened->last_use = change.at;
  job().overlay.apply(change);
}

long hold_write(int fd, Descriptor& file, std::span<const char> bytes,
                std::optional<uint64_t> offset) {
  const bool appends = file.flags() & O_APPEND;
  // The supervisor makes each record with a call of its own, and an outsider could append between.
  const size_t largest = appends && !is_private(file) ? kMaxRecordData : kLargestHeld;
  if (bytes.size() > largest) return kMustWait;
  Description* through = offset ? nullptr : file.shared;
  const uint64_t start = appends ? 0 : offset.value_or(file.own.offset);
  AHEAD_PASS(hold_through(fd, file, [&](LocalView& view, File* subject) REQUIRES_JOB_LOCK -> long {
    if (through) AHEAD_PASS(require_offset(*through));
    if (through && !appends && !through->moved.observe(actor())) return need_checkpoint();
    Mutation write{.verb = Verb::write,
                   .flags = appends ? Mutation::kAppend : 0u,
                   .time = read_clock(CLOCK_REALTIME),
                   .ino = subject->ino,
                   .offset = through && !appends ? through->state.offset : start,
                   .data = {bytes.data(), bytes.size()}};
    Risk risk = Risk::testable;
    if (is_private(file) && write.offset + bytes.size() <= kSizeThatAnyDiskAllows)
      AHEAD_PASS(reserve_room(file.id, appends ? kAtEndOfFile : write.offset, bytes.size(), risk));
    AHEAD_PASS(view.prepare(&write, kAnybody, risk));
    for (size_t done = 0; done < bytes.size(); done += write.data.size()) {
      write.offset = appends ? 0 : start + done;
      write.data = {bytes.data() + done, std::min(bytes.size() - done, kMaxRecordData)};
      LocalChange& change = view.record(Action::change_local, write, subject, risk);
      if (through) change.write_through(*through);
      finish(change, file);
      // The overlay never lets two changes share a time, and the disk must get the one that it
      // shows.
      write.time++;
    }
    return 0;
  }));
  AHEAD_PASS(await_verdict());
  if (!offset && !through) set_own_offset(file, start + bytes.size());
  return static_cast<long>(bytes.size());
}

// The kernel ends a write short when the disk fills.
long write_with_all_room(int fd, std::span<const char> bytes, off_t offset, int flags) {
  const auto write_from = [&](size_t done) {
    const iovec part{const_cast<char*>(bytes.data() + done), bytes.size() - done};
    return sys(SYS_pwritev2, fd, &part, 1, offset < 0 ? offset : offset + done, 0, flags);
  };
  const long written = with_all_room([&] { return write_from(0); });
  // Another write at the size limit would raise SIGXFSZ.
  if (written <= 0 || written == std::ssize(bytes) || program().size_limit) return written;
  return written + std::max(with_all_room([&] { return write_from(written); }), 0L);
}

long append_now(int fd, Descriptor& file, std::span<const char> bytes) {
  DirectChange change;
  AHEAD_PASS(change.begin(file.id));
  const long written = write_with_all_room(fd, bytes, -1, RWF_APPEND);
  AHEAD_PASS(written);
  {
    // Under the lock, so that of two who share the description the later has the last word.
    const JobLock lock;
    file.shared->appended.end = sys(SYS_lseek, fd, 0, SEEK_CUR);
  }
  retry_on_restart([&] { return set_offset(file, Description::kAtEnd); });
  return written;
}

long write_at(int fd, const Descriptor& file, std::span<const char> bytes, uint64_t offset) {
  DirectChange change;
  AHEAD_PASS(change.begin(file.id));
  if (!(file.flags() & O_APPEND))
    AHEAD_PASS(spare_original(syscall_args(SYS_pwrite64, fd, bytes.data(), bytes.size(), offset)));
  return write_with_all_room(fd, bytes, static_cast<off_t>(offset),
                             file.flags() & O_APPEND ? RWF_APPEND : 0);
}

long write_now(int fd, Descriptor& file, std::span<const char> bytes,
               std::optional<uint64_t> offset) {
  AHEAD_PASS(replace_stand_in(fd));
  // Its parent must not hear of its exit before the kernel has closed the file.
  if (saves_at_close(fd, file.id)) program().touches_outside = file.has_unsaved_writes = true;
  if (offset) return write_at(fd, file, bytes, *offset);
  if (file.flags() & O_APPEND) return append_now(fd, file, bytes);
  return write_at_offset(file, bytes.size(),
                         [&](uint64_t at) { return write_at(fd, file, bytes, at); });
}

// Takes what the kernel has under a held name, unless the path would have to be walked anew.
bool take_real_status(Target& target, FileId folder) {
  struct stat real;
  if (sys(SYS_newfstatat, target.base, target.path, &real, AT_SYMLINK_NOFOLLOW) < 0 ||
      (real.st_mode ^ target.status.st_mode) & S_IFMT || id_of_folder_of(target) != folder)
    return false;
  return target.status = real, true;
}

// Where the kernel makes a check of rights for us, it goes by the mode that it has.
bool can_hold_mode(const struct stat& status, mode_t mode) {
  const bool walks_alike = status.st_uid == 0 || !((mode ^ status.st_mode) & (S_IRUSR | S_IXUSR));
  return !((mode | status.st_mode) & (S_ISUID | S_ISGID)) &&
         (S_ISREG(status.st_mode) || (S_ISDIR(status.st_mode) && walks_alike));
}

}  // namespace

long add_held_changes(Target& target) {
  struct stat& status = target.status;
  const FileId id = FileId::of(status);
  const auto is_still_true = [&] {
    const Ino ino = local_ino(id);
    return ino == Ino::none || !job().overlay.retired().has_changed(ino, target.asked_at);
  };
  const bool is_stream =
      S_ISREG(status.st_mode) && job().sinks.streams_dropped != target.streams_dropped;
  if (!job().sinks.might_have(id) && !target.held)
    return is_still_true() && !is_stream ? 0 : kRestart;
  Position output_until = 0;
  const long result = with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    if (!is_still_true() || job().sinks.streams_dropped != target.streams_dropped) return kRestart;
    Overlay::Node* node = job().overlay.find(local_ino(id));
    if (!node) return target.held ? kRestart : find_own_output(target, output_until);
    if (node->is_busy) return lay_over_busy(*node, status);
    if (node->now.is_file() && !is_private(target))
      AHEAD_PASS(await_release_if_made(node->last_change));
    if (!target.has_held_changes) AHEAD_PASS(notice_outsiders(*node, target));
    AHEAD_PASS(observe_file(*node));
    lay_over(*node, target.held, status);
    if (is_private(target)) {
      node->time_shown_at = node->last_change;
      node->was_shown_in_temp_folder = target.zone == Zone::temporary;
    }
    target.has_held_changes = true;
    // A held name's status comes from the node alone, even after the file's writes have been made.
    target.has_predicted_time |= node->has_new_time() || (target.held && node->saved.version > 0);
    return 0;
  });
  if (result < 0 || output_until == 0) return result;
  AHEAD_PASS(wait_until_committed("reading the job's own output", output_until));
  return sys(SYS_newfstatat, target.base, target.path, &status, target.at_flags());
}

// Outsiders must find the times that the job has been shown, since git writes them down. But the
// kernel stamps a file when a held change is made, so the job asks only once that has happened.
long await_real_times(Target& target, bool& is_settled) {
  const FileId id = FileId::of(target.status);
  note_call_for_times(target.fd);
  if (is_private(target) || !might_have_held_changes(id)) return 0;
  Position last = 0;
  if (const JobLock lock; const Overlay::Node* node = job().overlay.find(local_ino(id)))
    last = node->last_change;
  if (last == 0) return 0;
  // What others have held since we waited may count as later, or they could keep us here for ever.
  // What they held before may not: its maker may have gone on to miss something that we have done.
  if (thread().has_waited_for_times && !target.held && is_committed()) return is_settled = true, 0;
  // So may a file that they put in its place, which another walk would come to depend on.
  const bool is_replaced = thread().has_waited_for_times && target.held;
  const FileId folder = is_replaced ? id_of_folder_of(target) : FileId{};
  AHEAD_PASS(wait_until_committed(kTimesOfHeldFile, last));
  if (is_replaced && take_real_status(target, folder)) return is_settled = true, 0;
  thread().has_waited_for_times = true;
  return kRestart;
}

bool keep_shown_change_time(struct stat& status) {
  const Ino ino = local_ino(FileId::of(status));
  if (ino == Ino::none || !job().overlay.might_have_shown_time(ino)) return false;
  const JobLock lock;
  const Time real = to_time(status.st_ctim), shown = job().overlay.shown_time(ino, real);
  status.st_ctim = to_span(shown);
  return shown != real;
}

long require_local(int rights, Target& target, int flags) {
  const auto ask_kernel = [&] {
    return sys(SYS_faccessat2, target.base, target.path, rights, flags | target.at_flags());
  };
  const FileId id = FileId::of(target.status);
  if (!target.held && !might_have_held_changes(id)) return ask_kernel();
  // Only a held mode counts here, so one who writes the file does not come to depend on the others.
  std::optional<mode_t> mode;
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    Overlay::Node* node = job().overlay.find(local_ino(id));
    if (!node) return target.held ? kRestart : 0;
    if (node->mode_changed_at > job().journal.released) AHEAD_PASS(observe(*node));
    if (target.held || node->mode_changed_at > job().journal.released) mode = node->now.mode;
    return 0;
  }));
  if (!mode) return ask_kernel();
  const Inode file{.mode = *mode, .uid = target.status.st_uid};
  const Identity user{.uid = static_cast<uid_t>(sys(SYS_geteuid))};
  if (user.owns(file)) return user.may(rights, file) ? 0 : -EACCES;
  return wait_until_files_committed("the rights to a local file") ?: kRestart;
}

long hold_attributes(Target& target, Mutation mutation) {
  const FileId id = FileId::of(target.status);
  if (is_committed() && !target.held && !job().sinks.might_have(id)) return kMustWait;
  const Identity user{.uid = static_cast<uid_t>(sys(SYS_geteuid)), .gid = target.status.st_gid};
  const mode_t mode = mutation.has(Mutation::kSetMode) ? mutation.mode : target.status.st_mode;
  const bool sets_only_times = !(mutation.flags & (Mutation::kSetMode | Mutation::kSetUid));
  const bool is_plain = S_ISREG(target.status.st_mode) || S_ISDIR(target.status.st_mode) ||
                        S_ISLNK(target.status.st_mode);
  const bool is_inherited = target.fd >= 0 && descriptor(target.fd).kind != Descriptor::Kind::local;
  if (!is_plain || is_inherited || target.status.st_uid != user.uid ||
      id == job().settings.temp_folder_id ||
      (!sets_only_times && !S_ISLNK(mode) && !can_hold_mode(target.status, mode)))
    return kMustWait;

  LocalView view;
  File* subject;
  AHEAD_PASS(view.add_target(target, subject));
  mutation.ino = subject->ino;
  mutation.time = read_clock(CLOCK_REALTIME);
  // The owner can set the attributes of a file that the job has made. Any other may be append-only,
  // or on a read-only disk.
  return view.run([&]() REQUIRES_JOB_LOCK -> long {
    const Overlay::Node* node = job().overlay.find(subject->ino);
    const Risk risk = is_private(target)         ? Risk::none
                      : node && node->created_at ? Risk::testable
                                                 : Risk::decisive;
    AHEAD_PASS(view.prepare(&mutation, user, risk));
    job().overlay.apply(view.record(Action::change_local, mutation, subject, risk));
    return 0;
  });
}

long await_held_names(FileId folder) {
  if (!might_have_held_changes(folder)) return 0;
  Position last;
  {
    const JobLock lock;
    const Overlay::Node* node = job().overlay.find(local_ino(folder));
    last = node ? node->last_change : 0;
  }
  return last ? wait_until_committed("listing a local folder with held names", last) : 0;
}

long read_local(int fd, const Descriptor& file, std::span<char> bytes, uint64_t offset) {
  AHEAD_PASS(note_look_through(fd));
  size_t done = 0;
  while (job().sinks.might_have(file.id)) {
    const auto known = std::pair(actor().horizon, actor().antecedents.undated);
    const uint64_t asked_at = job().overlay.retired().now();
    const std::span<char> piece = bytes.subspan(done, std::min(bytes.size() - done, kLargestHeld));
    const long got = read_held(fd, file.id, !is_private(file), piece, offset + done);
    if (got == kNothingHeld) break;
    if (got < 0) return got == -EFAULT && done > 0 ? static_cast<long>(done) : got;
    // The reader has only now come to depend on a held write, which an outsider's may precede.
    if (std::pair(actor().horizon, actor().antecedents.undated) != known && !is_private(file)) {
      AHEAD_PASS(note_look_through(fd));
      if (job().overlay.retired().has_changed(local_ino(file.id), asked_at)) return kRestart;
    }
    done += got;
    if (static_cast<size_t>(got) < kLargestHeld) return static_cast<long>(done);
  }
  // The disk may be slow, or itself on a network. Another thread may close the file meanwhile.
  const auto before = std::tuple(file.kind, file.id, file.shared);
  const long got = call_unlocked(
      syscall_args(SYS_pread64, fd, bytes.data() + done, bytes.size() - done, offset + done));
  if (std::tuple(file.kind, file.id, file.shared) != before) return kRestart;
  return done > 0 ? static_cast<long>(done) + std::max(got, 0L) : got;
}

long write_local(int fd, Descriptor& file, std::span<const char> bytes,
                 std::optional<uint64_t> offset) {
  AHEAD_PASS(await_verdict());
  AHEAD_PASS(claim_if_declared(file.zone));
  if (must_hold(file)) {
    if (const long held = hold_write(fd, file, bytes, offset); held != kMustWait) return held;
    AHEAD_PASS(wait_until_files_committed("writing a local file"));
  }
  return write_now(fd, file, bytes, offset);
}

long resize_local(int fd, const Descriptor& file, uint64_t size) {
  if (must_hold(file)) {
    const long held = hold_through(fd, file, [&](LocalView& view, File* subject) REQUIRES_JOB_LOCK {
      const Risk risk =
          is_private(file) && size <= kSizeThatAnyDiskAllows ? Risk::none : Risk::decisive;
      const Mutation resize{.verb = Verb::resize,
                            .time = read_clock(CLOCK_REALTIME),
                            .ino = subject->ino,
                            .offset = size};
      return view.prepare(&resize, kAnybody, risk)
                 ?: (finish(view.record(Action::change_local, resize, subject, risk), file), 0);
    });
    if (held != kMustWait) return held;
    AHEAD_PASS(wait_until_files_committed("writing a local file"));
  }
  AHEAD_PASS(replace_stand_in(fd));
  DirectChange change;
  AHEAD_PASS(change.begin(file.id));
  AHEAD_PASS(spare_original(syscall_args(SYS_ftruncate, fd, size)));
  return sys(SYS_ftruncate, fd, size);
}

// The kernel tells of a failed write-back only once, so this is never held, and no rollback may go
// back to before it.
long sync_local(int fd, const Descriptor& file) {
  if (file.flags() & O_PATH) return -EBADF;
  if (must_hold(file)) AHEAD_PASS(wait_until_files_committed("fsync"));
  AHEAD_PASS(replace_stand_in(fd));
  if (file.zone == Zone::temporary) AHEAD_PASS(sync_redo_log());
  return wait_until_committed("fsync") ?: call_on_files(syscall_args(SYS_fsync, fd));
}

long size_after_local_append(const Descriptor& file, std::optional<uint64_t>& size) {
  Overlay::Node* node = job().overlay.find(local_ino(file.id));
  const Position append = file.shared->written.at();
  // Where an outsider could append first, a check of the file's size must come after the append.
  const Position check = actor().last_check;
  const bool is_checked =
      file.logged_at == check && check > std::max(append, job().journal.last_boundary());
  if (!(is_private(file) || is_checked) || !node || node->last_change != append ||
      append <= job().journal.last_rollback)
    return 0;
  AHEAD_PASS(observe_file(*node));
  size = node->now.size;
  return 0;
}

// Either a process that holds a change sees the count, or we see its node.
long DirectChange::begin(FileId id) {
  constexpr const char* kReason = "writing a local file";
  AHEAD_PASS(wait_until_committed(kReason));
  AHEAD_PASS(wait_until_streams_drained());
  id_ = id;
  job().local.direct_writers_of(id)++;
  if (!might_have_held_changes(id)) return 0;
  Position last = 0;
  if (const JobLock lock; Overlay::Node* node = job().overlay.find(local_ino(id)))
    node->outdated = true, last = node->last_change;
  return wait_until_committed(kReason, last);
}

DirectChange::~DirectChange() {
  if (!id_) return;
  note_direct_change(*id_);
  job().local.direct_writers_of(*id_)--;
}

void note_direct_change(FileId id) {
  job().local.direct_writes_to(id)++;
  if (!might_have_held_changes(id)) return;
  const JobLock lock;
  if (Overlay::Node* node = job().overlay.find(local_ino(id))) node->outdated = true;
}

}  // namespace ahead::run

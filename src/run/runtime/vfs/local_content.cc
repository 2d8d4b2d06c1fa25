#include <linux/fs.h>
#include <sys/uio.h>

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/vfs/effects.h"
#include "run/runtime/vfs/held.h"
#include "run/runtime/vfs/local.h"

namespace ahead::run {
namespace {

// Leaves `sink` null if nothing is held for the file.
long observe_file(FileId id, Sink*& sink) REQUIRES_JOB_LOCK {
  sink = job().sinks.find(id);
  if (!sink) return 0;
  if (sink->kind != Sink::Kind::file) return need_progress("reading the job's own output");
  if (sink->outdated) return need_progress("a file that is written in two ways");
  return sink->stamp.observe(actor()) ? 0 : need_checkpoint();
}

// If an outsider has changed the file's size, only the kernel will know what
// comes of that and the held writes.
long notice_outsiders(Sink& sink, const Target& target) REQUIRES_JOB_LOCK {
  const bool is_private = target.held || descriptor(target.fd).is_temporary;
  if (is_private || sink.outdated ||
      static_cast<uint64_t>(target.status.st_size) == sink.saved_size)
    return 0;
  Journal& journal = job().journal;
  // Our own writes may be leaving just now.
  if (journal.released != target.released) return kRestart;
  if (journal.passed > journal.released) return need_progress("held output", journal.progress);
  sink.outdated = true;
  return 0;
}

constexpr long kNothingHeld = -ENODATA;
constexpr size_t kLargestHeldRead = 1 * kMiB;  // it is copied under the job's lock

long read_held(int fd, FileId id, std::span<char> bytes, uint64_t offset) {
  UserBuffer room(bytes);
  room.fit(64 * kKiB);
  return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    Sink* sink;
    AHEAD_PASS(observe_file(id, sink));
    if (!sink) return kNothingHeld;
    const uint64_t size = sink->status.st_size;
    const long fitting = room.fit(size - std::min(size, offset));
    AHEAD_PASS(fitting);
    const std::span<char> part = room.first(fitting);
    const uint64_t saved = sink->body.showing_through(offset, part.size(), sink->saved_size);
    const long got = saved ? sys(SYS_pread64, fd, part.data(), saved, offset) : 0;
    AHEAD_PASS(got);
    memset(part.data() + got, 0, part.size() - got);
    sink->body.lay_over(part, offset);
    return part.size();
  });
}

Risk risk_for(const Target& target, Risk outside) {
  const bool is_private =
      descriptor(target.fd).is_temporary ||
      std::string_view(target.path).starts_with(job().settings.temp_folder.text());
  return is_private ? Risk::none : outside;
}

bool must_hold(const Descriptor& file) {
  return !is_committed() || job().sinks.might_have(file.id);
}

// A folder's times show the held names that the process may know of. Every compiler looks at the
// job's temporary folder, so there only its own count, or all would depend on each other.
long add_held_names(Target& folder) {
  const FileId id = FileId::of(folder.status);
  if (!job().sinks.might_have_names_in(id)) return 0;
  return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    LocalName* last = job().sinks.last_name_in(id, [&](const LocalName& name) {
      const Process* maker = name.stamp.maker();
      if (!maker || maker->shares_fate_of(actor())) return true;
      return id != job().settings.temp_folder_id && name.at <= actor().horizon;
    });
    if (!last) return 0;
    if (!last->stamp.observe(actor())) return need_checkpoint();
    for (timespec* time : {&folder.status.st_mtim, &folder.status.st_ctim})
      *time = to_span(std::max(to_time(*time), last->time));
    return 0;
  });
}

long append_now(int fd, Descriptor& file, std::span<const char> bytes) {
  AHEAD_PASS(wait_until_committed("writing a local file"));
  const iovec part{const_cast<char*>(bytes.data()), bytes.size()};
  const long written = sys(SYS_pwritev2, fd, &part, 1, -1, 0, RWF_APPEND);
  note_direct_change(file.id);
  AHEAD_PASS(written);
  {
    // Under the lock, so that of two who share the description the later has the last word.
    const JobLock lock;
    file.shared->appended.end = sys(SYS_lseek, fd, 0, SEEK_CUR);
  }
  retry_on_restart([&] { return set_offset(file, Description::kAtEnd); });
  return written;
}

long write_now(int fd, Descriptor& file, std::span<const char> bytes,
               std::optional<uint64_t> offset) {
  const bool appends = file.flags() & O_APPEND;
  if (appends && !offset) return append_now(fd, file, bytes);
  uint64_t at = offset.value_or(0);
  if (!offset) {
    long claimed;
    do {
      AHEAD_PASS(get_offset(file, at));
      if (!is_committed()) return kRestart;  // the offset itself depends on a guess
      claimed = set_offset(file, at + bytes.size(), at);
    } while (claimed == -EBUSY);
    AHEAD_PASS(claimed);
  }
  AHEAD_PASS(wait_until_committed("writing a local file"));
  const iovec part{const_cast<char*>(bytes.data()), bytes.size()};
  const long written = sys(SYS_pwritev2, fd, &part, 1, at, 0, appends ? RWF_APPEND : 0);
  note_direct_change(file.id);
  if (!offset && static_cast<size_t>(written) != bytes.size()) {
    retry_on_restart(
        [&] { return set_offset(file, at + std::max(written, 0L), at + bytes.size()); });
  }
  return written;
}

}  // namespace

long add_held_writes(Target& target) {
  struct stat& status = target.status;
  const FileId id = FileId::of(status);
  Sinks& sinks = job().sinks;
  // They may have been carried out, and forgotten, since the kernel gave this status.
  const auto still_true = [&] {
    return sinks.files_dropped == target.files_dropped ? 0 : kRestart;
  };
  if (S_ISDIR(status.st_mode)) return add_held_names(target) ?: still_true();
  if (!sinks.might_have(id) && !sinks.might_have_removal(id)) return still_true();
  // Programs ask for the status of their standard output to choose a buffer, and must not wait.
  const bool is_output = descriptor(target.fd).kind == Descriptor::Kind::inherited;
  Position output_until = 0;
  const long result = with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    AHEAD_PASS(still_true());
    Sink* sink = sinks.find(id);
    if (sink && sink->kind == Sink::Kind::file) {
      AHEAD_PASS(notice_outsiders(*sink, target));
      AHEAD_PASS(observe_file(id, sink));
      status.st_size = sink->status.st_size;
      status.st_blocks = std::max(status.st_blocks, (status.st_size + 511) / 512);
      status.st_mtim = sink->status.st_mtim;
      const HeldAttributes& held = sink->attributes;
      if (held.mode_at > target.released) status.st_mode = S_IFREG | held.mode;
      if (held.atime_at > target.released) status.st_atim = to_span(held.atime);
      if (sink->created_at > target.released) status.st_nlink = 1;
    } else if (sink && S_ISREG(status.st_mode) && !is_output) {
      output_until = sink->last_use;
    } else if (sink && S_ISREG(status.st_mode) && program().has_held_output) {
      if (!sink->stamp.observe(actor())) return need_checkpoint();
      status.st_size = std::max<off_t>(status.st_size, sink->saved_size + sink->held_bytes);
    }
    Removal* removal = sinks.find_removal(id);
    if (!removal) return 0;
    if (!removal->of_only_name) return need_progress("counting a local file's links");
    status.st_nlink = 0;
    return removal->stamp.observe(actor()) ? 0 : need_checkpoint();
  });
  if (result < 0 || output_until == 0) return result;
  // As in `ahead run script > log`: only the kernel knows where the job's own output lands.
  AHEAD_PASS(wait_until_committed("reading the job's own output", output_until));
  return sys(SYS_newfstatat, target.base, target.path, &status, target.at_flags());
}

// tar compares a file's change time before and after reading it, and that moves when held writes
// or names leave. A folder that is open is about to be listed, which waits for them anyway.
long steady_change_time(Descriptor& file, Target& target) {
  struct stat& status = target.status;
  if (file.is_folder) {
    AHEAD_PASS(await_held_names(file.id));
    return job().journal.released == target.released ? 0 : sys(SYS_fstat, target.fd, &status);
  }
  const Time modified = to_time(status.st_mtim);
  if (file.times_seen.changed && file.times_seen.modified == modified) {
    status.st_ctim = to_span(file.times_seen.changed);
  } else if (job().sinks.might_have(file.id)) {
    file.times_seen = {modified, to_time(status.st_ctim)};
  }
  return 0;
}

long require_local(int rights, Target& target, int flags) {
  if (!target.held && !job().sinks.might_have(FileId::of(target.status)))
    return sys(SYS_faccessat2, target.base, target.path, rights, flags | target.at_flags());
  AHEAD_PASS(add_held_writes(target));
  const Inode file{.mode = target.status.st_mode, .uid = target.status.st_uid};
  if (file.uid != sys(SYS_geteuid))
    return sys(SYS_faccessat2, target.base, target.path, rights, flags | target.at_flags());
  return Identity{.uid = file.uid}.may(rights, file) ? 0 : -EACCES;
}

// Opening a file goes by the kernel's mode, so a change to the owner's right to that is not held.
long hold_attributes(Target& target, AttributeChange change) {
  const struct stat& status = target.status;
  const FileId id = FileId::of(status);
  const mode_t mode = change.mode.value_or(status.st_mode);
  const bool opens_alike = status.st_uid == 0 || !((mode ^ status.st_mode) & (S_IRUSR | S_IWUSR));
  const Descriptor& file = descriptor(target.fd);
  const bool writable = file.kind == Descriptor::Kind::local && file.may_write() && !is_committed();
  if (!S_ISREG(status.st_mode) || !opens_alike || (mode | status.st_mode) & (S_ISUID | S_ISGID) ||
      (!writable && !job().sinks.might_have(id)) || status.st_uid != sys(SYS_geteuid))
    return kUseMount;
  return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    const Risk risk = risk_for(target, Risk::testable);
    AHEAD_PASS(admit_effect(risk));
    Sink* sink = job().sinks.find(id);
    if (!sink && writable) AHEAD_PASS(find_sink(target.fd, id, Sink::Kind::file, sink));
    if (!sink || sink->kind != Sink::Kind::file) return kUseMount;
    const std::string_view bytes(reinterpret_cast<const char*>(&change), sizeof change);
    job().sinks.apply(hold(Output::Action::set_attributes, sink, bytes, risk));
    return 0;
  });
}

long read_local(int fd, const Descriptor& file, std::span<char> bytes, uint64_t offset) {
  size_t done = 0;
  while (job().sinks.might_have(file.id)) {
    const std::span<char> piece =
        bytes.subspan(done, std::min(bytes.size() - done, kLargestHeldRead));
    const long got = read_held(fd, file.id, piece, offset + done);
    if (got == kNothingHeld) break;
    if (got < 0) return got == -EFAULT && done > 0 ? static_cast<long>(done) : got;
    done += got;
    if (static_cast<size_t>(got) < kLargestHeldRead) return done;
  }
  const long got = sys(SYS_pread64, fd, bytes.data() + done, bytes.size() - done, offset + done);
  return done > 0 ? static_cast<long>(done) + std::max(got, 0L) : got;
}

long write_local(int fd, Descriptor& file, std::span<const char> bytes,
                 std::optional<uint64_t> offset) {
  AHEAD_PASS(await_verdict());
  if (!must_hold(file)) return write_now(fd, file, bytes, offset);
  const bool appends = file.flags() & O_APPEND;
  Description* through = offset ? nullptr : file.shared;
  const uint64_t start = appends ? 0 : offset.value_or(file.own.offset);
  const long held = with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    if (through && !appends && !through->moved.observe(actor())) return need_checkpoint();
    Risk risk = Risk::testable;
    if (file.is_temporary) AHEAD_PASS(reserve_room(file.id, bytes.size(), risk));
    AHEAD_PASS(admit_effect(risk));
    Sink* sink;
    AHEAD_PASS(find_sink(fd, file.id, Sink::Kind::file, sink));
    hold_write(*sink, bytes, start, appends, through, risk);
    return 0;
  });
  if (held == kMustWait) {
    AHEAD_PASS(wait_until_files_committed("writing a local file"));
    return write_now(fd, file, bytes, offset);
  }
  AHEAD_PASS(held);
  AHEAD_PASS(await_verdict());
  if (!offset && !through) set_own_offset(file, start + bytes.size());
  return bytes.size();
}

long resize_local(int fd, const Descriptor& file, uint64_t size) {
  const auto hold_resize = [&]() REQUIRES_JOB_LOCK -> long {
    const Risk risk = file.is_temporary ? Risk::none : Risk::testable;
    AHEAD_PASS(admit_effect(risk));
    Sink* sink;
    AHEAD_PASS(find_sink(fd, file.id, Sink::Kind::file, sink));
    Output& output = hold(Output::Action::patch, sink, {}, risk);
    output.patch = {.verb = Verb::resize, .offset = size};
    job().sinks.apply(output);
    return 0;
  };
  if (must_hold(file)) {
    if (const long held = with_job_lock(hold_resize); held != kMustWait) return held;
    AHEAD_PASS(wait_until_files_committed("writing a local file"));
  }
  AHEAD_PASS(wait_until_committed("writing a local file"));
  const long result = sys(SYS_ftruncate, fd, size);
  note_direct_change(file.id);
  return result;
}

long sync_local(int fd, const Descriptor& file) {
  if (!must_hold(file)) return sys(SYS_fsync, fd);
  const auto hold_sync = [&]() REQUIRES_JOB_LOCK -> long {
    const Risk risk = file.is_temporary ? Risk::none : Risk::decisive;
    AHEAD_PASS(admit_effect(risk));
    Sink* sink;
    AHEAD_PASS(find_sink(fd, file.id, Sink::Kind::file, sink));
    hold(Output::Action::sync, sink, {}, risk).is_sync = true;
    return 0;
  };
  const long held = file.may_write() ? with_job_lock(hold_sync) : kMustWait;
  if (held != kMustWait) return held;
  AHEAD_PASS(wait_until_files_committed("fsync"));
  return sys(SYS_fsync, fd);
}

}  // namespace ahead::run

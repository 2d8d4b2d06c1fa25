#include "run/state/sinks.h"

#include <fcntl.h>

#include "run/state/job.h"
#include "run/state/notes.h"

namespace ahead::run {

bool Sink::has_other_writer(uint64_t end) const {
  const bool may_be_leaving = job().journal.passed > job().journal.released;
  return end < saved_size || end > saved_size + (may_be_leaving ? held_bytes : 0);
}

Sink* Sinks::find(FileId id) const {
  return sinks_.find(id.key(), [&](const Sink& sink) { return sink.id == id; });
}

uint64_t Sinks::held_bytes() const {
  uint64_t bytes = 0;
  for (const Sink& sink : all_) bytes += sink.held_bytes;
  return bytes;
}

bool Sinks::has_room() const {
  return count_ < kLeastSinks || job().supervisor_files.has_room(SupervisorFiles::Claim::brief);
}

Sink* Sinks::add(int fd, FileId id, Sink::Kind kind) {
  if (count_ == kMaxSinks || !has_room()) return nullptr;
  Sink& sink = job().heap.make<Sink>();
  if (send_to_supervisor({.slot = &sink.fd}, fd) < 0) {
    job().heap.destroy(sink);
    return nullptr;
  }
  sink.id = id;
  sink.kind = kind;
  sinks_.add(id.key(), sink);
  all_.push(sink);
  count_++;
  job().supervisor_files.add(1);
  job().wakeups.supervisor = true;
  return &sink;
}

long stat_without_asking(int fd, struct stat& status) {
  struct statx known;
  const long result =
      sys(SYS_statx, fd, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_BASIC_STATS, &known);
  if (result < 0) return result;
  const auto device = [](uint64_t major, uint64_t minor) {
    return (minor & 0xff) | major << 8 | (minor & ~0xff) << 12;
  };
  const auto time = [](statx_timestamp given) { return timespec{given.tv_sec, given.tv_nsec}; };
  status = {.st_dev = device(known.stx_dev_major, known.stx_dev_minor),
            .st_ino = known.stx_ino,
            .st_nlink = known.stx_nlink,
            .st_mode = known.stx_mode,
            .st_uid = known.stx_uid,
            .st_gid = known.stx_gid,
            .st_rdev = device(known.stx_rdev_major, known.stx_rdev_minor),
            .st_size = static_cast<off_t>(known.stx_size),
            .st_blksize = known.stx_blksize,
            .st_blocks = static_cast<blkcnt_t>(known.stx_blocks),
            .st_atim = time(known.stx_atime),
            .st_mtim = time(known.stx_mtime),
            .st_ctim = time(known.stx_ctime)};
  return 0;
}

Sink* Sinks::open_stream(int fd, FileId id) {
  Sink* const sink = add(fd, id, Sink::Kind::stream);
  if (!sink) return nullptr;
  // Whoever writes the stream itself looks for a sink afterwards, so one of us sees the other.
  std::atomic_thread_fence(std::memory_order_seq_cst);
  stat_without_asking(fd, sink->status);
  if (!S_ISREG(sink->status.st_mode)) sink->bit = job().streams.bit_of(id);
  sink->saved_size = sink->status.st_size;
  if (S_ISREG(sink->status.st_mode) && !(sys(SYS_fcntl, fd, F_GETFL) & O_APPEND))
    sink->saved_size = sys(SYS_lseek, fd, 0, SEEK_CUR);
  return sink;
}

Sink* Sinks::open_file(int fd, const struct stat& status, bool is_writable) {
  Sink* const sink = add(fd, FileId::of(status), Sink::Kind::file);
  if (sink) sink->status = status, sink->has_writer = is_writable;
  return sink;
}

bool Sinks::add_writer(Sink& file, int fd) {
  if (file.has_writer) return true;
  if (!has_room() || send_to_supervisor({.slot = &file.writer_fd}, fd) < 0) return false;
  job().supervisor_files.add(1);
  return file.has_writer = file.awaits_writer = true;
}

void Sinks::apply(Output& output) {
  if (output.action == Output::Action::take_input) output.sink->read_ahead += output.patch.length;
  if (!output.has_patch()) return;
  output.begin();
  output.sink->held_bytes += output.patch.length;
}

void Sinks::take_back(Output& output) {
  if (output.action == Output::Action::take_input) output.sink->read_ahead -= output.patch.length;
  if (output.has_patch()) output.sink->held_bytes -= output.patch.length;
}

void Sinks::retire(Output& output) {
  take_back(output);
  if (output.has_patch()) output.sink->saved_size += output.patch.length;
}

void Sinks::drop(Sink& sink) {
  if (sink.kind == Sink::Kind::stream && S_ISREG(sink.status.st_mode)) streams_dropped++;
  sinks_.remove(sink);
  all_.remove(sink);
  job().heap.destroy(sink);
  count_--;
}

}  // namespace ahead::run

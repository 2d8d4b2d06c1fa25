#include "run/state/sinks.h"

#include <fcntl.h>

#include "run/state/job.h"
#include "run/state/notes.h"

namespace ahead::run {

Sink* Sinks::find(FileId id) const {
  return sinks_.find(id.key(), [&](const Sink& sink) { return sink.id == id; });
}

uint64_t Sinks::held_bytes() const {
  uint64_t bytes = 0;
  for (const Sink& sink : all_) bytes += sink.held_bytes;
  return bytes;
}

Sink* Sinks::add(int fd, FileId id, Sink::Kind kind) {
  if (count_ == kMaxSinks) return nullptr;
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
  job().wakeups.supervisor = true;
  return &sink;
}

Sink* Sinks::open_stream(int fd, FileId id) {
  Sink* const sink = add(fd, id, Sink::Kind::stream);
  if (!sink) return nullptr;
  // Whoever writes the stream itself looks for a sink afterwards, so one of us sees the other.
  std::atomic_thread_fence(std::memory_order_seq_cst);
  sys(SYS_fstat, fd, &sink->status);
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
  if (send_to_supervisor({.slot = &file.writer_fd}, fd) < 0) return false;
  return file.has_writer = file.awaits_writer = true;
}

void Sinks::apply(Output& output) {
  if (!output.has_patch()) return;
  output.begin();
  output.sink->held_bytes += output.patch.length;
}

void Sinks::take_back(Output& output) {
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

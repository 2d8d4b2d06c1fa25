#include "run/state/sinks.h"

#include <fcntl.h>

#include <algorithm>

#include "run/state/job.h"
#include "run/state/notes.h"

namespace ahead::run {

namespace {

void set_attributes(Output& output) {
  Sink& file = *output.sink;
  AttributeChange& change = output.change();
  change.before = file.attributes;
  output.time_before = to_time(file.status.st_mtim);
  if (change.mode) file.attributes.mode = *change.mode, file.attributes.mode_at = output.at;
  if (change.atime) file.attributes.atime = *change.atime, file.attributes.atime_at = output.at;
  if (change.mtime) file.status.st_mtim = to_span(*change.mtime);
}

}  // namespace

Sink* Sinks::find(FileId id) const {
  return sinks_.find(id.key(), [&](const Sink& sink) { return sink.id == id; });
}

LocalName* Sinks::find(FileId folder, std::string_view text) const {
  return names_.find(hash_text(text), [&](const LocalName& name) {
    return name.folder == folder && name.text() == text;
  });
}

Removal* Sinks::find_removal(FileId id) const {
  return removals_.find(id.key(), [&](const Removal& removal) { return removal.file == id; });
}

uint64_t Sinks::held_bytes() const {
  uint64_t bytes = 0;
  for (const Sink& sink : all_) bytes += sink.held_bytes;
  return bytes;
}

Sink* Sinks::open(int fd, FileId id, Sink::Kind kind) {
  if (count_ == kMaxSinks) return nullptr;
  Sink& sink = job().heap.make<Sink>();
  if (send_sink(&sink, fd) < 0) {
    job().heap.destroy(sink);
    return nullptr;
  }
  sink.id = id;
  sink.kind = kind;
  sinks_.add(id.key(), sink);
  // Whoever changes the file itself looks for a sink afterwards, so one of us sees the other.
  std::atomic_thread_fence(std::memory_order_seq_cst);
  struct stat& status = sink.status;
  sys(SYS_fstat, fd, &status);
  sink.saved_size = status.st_size;
  if (kind == Sink::Kind::stream && S_ISREG(status.st_mode) &&
      !(sys(SYS_fcntl, fd, F_GETFL) & O_APPEND)) {
    sink.saved_size = sys(SYS_lseek, fd, 0, SEEK_CUR);
  }

  all_.push(sink);
  count_++;
  job().wakeups.supervisor = true;
  return &sink;
}

void Sinks::apply(Output& output) {
  if (output.action == Output::Action::set_attributes) return set_attributes(output);
  if (!output.has_patch()) return;
  Sink& sink = *output.sink;
  Patch& patch = output.patch;
  output.begin();
  sink.held_bytes += patch.length;
  if (sink.kind == Sink::Kind::stream) return;
  const uint64_t size = sink.status.st_size;
  output.size_before = size;
  output.time_before = to_time(sink.status.st_mtim);
  if (output.appends) patch.offset = size;
  const uint64_t end = patch.offset + patch.length;
  sink.status.st_size = patch.verb == Verb::resize ? end : std::max(size, end);
  sink.status.st_mtim = to_span(output.time);
  sink.body.push(patch);
}

void Sinks::take_back(Output& output) {
  if (output.action == Output::Action::set_attributes) {
    output.sink->attributes = output.change().before;
    output.sink->status.st_mtim = to_span(output.time_before);
  }
  if (!output.has_patch()) return;
  Sink& sink = *output.sink;
  sink.held_bytes -= output.patch.length;
  if (sink.kind == Sink::Kind::stream) return;
  sink.body.remove(output.patch);
  sink.status.st_size = output.size_before;
  sink.status.st_mtim = to_span(output.time_before);
}

void Sinks::retire(Output& output) {
  if (output.action == Output::Action::set_attributes) {
    struct stat& status = output.sink->status;
    if (const auto mode = output.change().mode) status.st_mode = S_IFREG | *mode;
    if (const auto atime = output.change().atime) status.st_atim = to_span(*atime);
  }
  if (output.naming.removal) drop(*output.naming.removal);
  if (!output.has_patch()) return;
  Sink& sink = *output.sink;
  const Patch& patch = output.patch;
  sink.held_bytes -= patch.length;
  if (sink.kind == Sink::Kind::stream) {
    sink.saved_size += patch.length;
    return;
  }
  sink.body.remove(output.patch);
  const uint64_t end = patch.offset + patch.length;
  sink.saved_size = patch.verb == Verb::resize ? end : std::max(sink.saved_size, end);
}

void Sinks::name(Output& output, FileId folder, std::string_view text) {
  LocalName* name = find(folder, text);
  if (!name) {
    name = &job().heap.make<LocalName>(text.size());
    name->folder = folder;
    name->length = text.size();
    std::copy(text.begin(), text.end(), reinterpret_cast<char*>(name + 1));
    names_.add(hash_text(text), *name);
    all_names_.push(*name);
    folders_[slot_of(folder)]++;
  }
  output.naming = {name, name->file, name->at, name->time};
  name->time = output.time;
  name->file = output.sink;
  name->at = output.at;
  name->stamp.supersede(output);
}

void Sinks::note_removal(Output& output, const struct stat& file) {
  Removal& removal = *(output.naming.removal = &job().heap.make<Removal>());
  removal.file = FileId::of(file);
  removal.of_only_name = file.st_nlink == 1;
  removal.stamp.affect(output);
  removals_.add(removal.file.key(), removal);
}

void Sinks::undo_naming(const Output& output) {
  if (output.naming.removal) drop(*output.naming.removal);
  LocalName* name = output.naming.name;
  if (!name) return;
  name->file = output.naming.file_before;
  name->at = output.naming.at_before;
  name->time = output.naming.time_before;
  if (name->at <= job().journal.released) drop(*name);
}

void Sinks::drop(LocalName& name) {
  files_dropped++;
  names_.remove(name);
  all_names_.remove(name);
  folders_[slot_of(name.folder)]--;
  job().heap.destroy(name, name.length);
}

void Sinks::drop(Removal& removal) {
  files_dropped++;
  removals_.remove(removal);
  job().heap.destroy(removal);
}

void Sinks::drop(Sink& sink) {
  if (S_ISREG(sink.status.st_mode)) files_dropped++;
  sinks_.remove(sink);
  all_.remove(sink);
  job().heap.destroy(sink);
  count_--;
}

}  // namespace ahead::run

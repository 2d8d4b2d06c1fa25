#include "run/state/outlets.h"

#include <fcntl.h>

#include <algorithm>

#include "run/state/job.h"
#include "run/state/notes.h"

namespace ahead::run {

namespace {

void set_attributes(Output& output) {
  Outlet& file = *output.outlet;
  AttributeChange& change = output.change();
  change.before = file.attributes;
  output.time_before = to_time(file.status.st_mtim);
  if (change.mode) file.attributes.mode = *change.mode, file.attributes.mode_at = output.at;
  if (change.atime) file.attributes.atime = *change.atime, file.attributes.atime_at = output.at;
  if (change.mtime) file.status.st_mtim = to_span(*change.mtime);
}

}  // namespace

Outlet* Outlets::find(FileId id) const {
  return outlets_.find(id.key(), [&](const Outlet& outlet) { return outlet.id == id; });
}

LocalName* Outlets::find(FileId folder, std::string_view text) const {
  return names_.find(hash_text(text), [&](const LocalName& name) {
    return name.folder == folder && name.text() == text;
  });
}

Removal* Outlets::find_removal(FileId id) const {
  return removals_.find(id.key(), [&](const Removal& removal) { return removal.file == id; });
}

uint64_t Outlets::held_bytes() const {
  uint64_t bytes = 0;
  for (const Outlet& outlet : all_) bytes += outlet.held_bytes;
  return bytes;
}

Outlet* Outlets::open(int fd, FileId id, Outlet::Kind kind) {
  if (count_ == kMaxOutlets) return nullptr;
  Outlet& outlet = job().heap.make<Outlet>();
  if (send_outlet(&outlet, fd) < 0) {
    job().heap.destroy(outlet);
    return nullptr;
  }
  outlet.id = id;
  outlet.kind = kind;
  outlets_.add(id.key(), outlet);
  // Whoever changes the file itself looks for an outlet afterwards, so one of us sees the other.
  std::atomic_thread_fence(std::memory_order_seq_cst);
  struct stat& status = outlet.status;
  sys(SYS_fstat, fd, &status);
  outlet.saved_size = status.st_size;
  if (kind == Outlet::Kind::stream && S_ISREG(status.st_mode) &&
      !(sys(SYS_fcntl, fd, F_GETFL) & O_APPEND)) {
    outlet.saved_size = sys(SYS_lseek, fd, 0, SEEK_CUR);
  }

  all_.push(outlet);
  count_++;
  job().wakeups.supervisor = true;
  return &outlet;
}

void Outlets::apply(Output& output) {
  if (output.action == Output::Action::set_attributes) return set_attributes(output);
  if (!output.has_patch()) return;
  Outlet& outlet = *output.outlet;
  Patch& patch = output.patch;
  output.begin();
  outlet.held_bytes += patch.length;
  if (outlet.kind == Outlet::Kind::stream) return;
  const uint64_t size = outlet.status.st_size;
  output.size_before = size;
  output.time_before = to_time(outlet.status.st_mtim);
  if (output.appends) patch.offset = size;
  const uint64_t end = patch.offset + patch.length;
  outlet.status.st_size = patch.verb == Verb::resize ? end : std::max(size, end);
  outlet.status.st_mtim = to_span(output.time);
  outlet.body.push(patch);
}

void Outlets::take_back(Output& output) {
  if (output.action == Output::Action::set_attributes) {
    output.outlet->attributes = output.change().before;
    output.outlet->status.st_mtim = to_span(output.time_before);
  }
  if (!output.has_patch()) return;
  Outlet& outlet = *output.outlet;
  outlet.held_bytes -= output.patch.length;
  if (outlet.kind == Outlet::Kind::stream) return;
  outlet.body.remove(output.patch);
  outlet.status.st_size = output.size_before;
  outlet.status.st_mtim = to_span(output.time_before);
}

void Outlets::retire(Output& output) {
  if (output.action == Output::Action::set_attributes) {
    struct stat& status = output.outlet->status;
    if (const auto mode = output.change().mode) status.st_mode = S_IFREG | *mode;
    if (const auto atime = output.change().atime) status.st_atim = to_span(*atime);
  }
  if (output.naming.removal) drop(*output.naming.removal);
  if (!output.has_patch()) return;
  Outlet& outlet = *output.outlet;
  const Patch& patch = output.patch;
  outlet.held_bytes -= patch.length;
  if (outlet.kind == Outlet::Kind::stream) {
    outlet.saved_size += patch.length;
    return;
  }
  outlet.body.remove(output.patch);
  const uint64_t end = patch.offset + patch.length;
  outlet.saved_size = patch.verb == Verb::resize ? end : std::max(outlet.saved_size, end);
}

void Outlets::name(Output& output, FileId folder, std::string_view text) {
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
  name->file = output.outlet;
  name->at = output.at;
  name->stamp.supersede(output);
}

void Outlets::note_removal(Output& output, const struct stat& file) {
  Removal& removal = *(output.naming.removal = &job().heap.make<Removal>());
  removal.file = FileId::of(file);
  removal.of_only_name = file.st_nlink == 1;
  removal.stamp.affect(output);
  removals_.add(removal.file.key(), removal);
}

void Outlets::undo_naming(const Output& output) {
  if (output.naming.removal) drop(*output.naming.removal);
  LocalName* name = output.naming.name;
  if (!name) return;
  name->file = output.naming.file_before;
  name->at = output.naming.at_before;
  name->time = output.naming.time_before;
  if (name->at <= job().journal.released) drop(*name);
}

bool Outlets::is_broken(FileId id) const {
  return std::find(broken_, broken_ + kMaxBroken, id) != broken_ + kMaxBroken;
}

void Outlets::drop(LocalName& name) {
  files_dropped++;
  names_.remove(name);
  all_names_.remove(name);
  folders_[slot_of(name.folder)]--;
  job().heap.destroy(name, name.length);
}

void Outlets::drop(Removal& removal) {
  files_dropped++;
  removals_.remove(removal);
  job().heap.destroy(removal);
}

void Outlets::drop(Outlet& outlet) {
  if (S_ISREG(outlet.status.st_mode)) files_dropped++;
  outlets_.remove(outlet);
  all_.remove(outlet);
  job().heap.destroy(outlet);
  count_--;
}

}  // namespace ahead::run

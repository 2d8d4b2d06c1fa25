#include "client/daemon/held_locks.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <cinttypes>

#include "base/durable.h"
#include "base/fd.h"
#include "base/log.h"

namespace ahead::client {
namespace {

// By inode and device, each with its descriptor's path.
using OpenFiles = std::map<std::pair<Ino, dev_t>, std::string>;

std::optional<std::pair<Ino, dev_t>> file_at(const std::string& path) {
  // Without the flag, this would call the mount.
  struct statx file;
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &file) != 0) return std::nullopt;
  return std::pair(Ino{file.stx_ino}, makedev(file.stx_dev_major, file.stx_dev_minor));
}

bool add_open_files(pid_t process, OpenFiles& files) {
  const std::string folder = concat("/proc/", process, "/fd/");
  const auto names = list_folder(folder);
  if (!names) return false;
  for (const std::string& name : *names) {
    if (const auto file = file_at(folder + name)) files.emplace(*file, folder + name);
  }
  return true;
}

// A file on another file system may pass for ours, which only guards more than is needed.
bool has_inode(const OpenFiles& files, Ino ino) {
  const auto found = files.lower_bound({ino, 0});
  return found != files.end() && found->first.first == ino;
}

OpenFiles everybodys_open_files() {
  OpenFiles files;
  if (const auto names = list_folder("/proc")) {
    for (const std::string& name : *names) {
      if (isdigit(name[0])) add_open_files(std::stoi(name), files);
    }
  }
  return files;
}

pid_t parent_of(pid_t process) {
  const Result<std::string> line = read_file(concat("/proc/", process, "/stat"));
  const size_t name_end = line ? line->rfind(')') : std::string::npos;
  pid_t parent = 0;
  if (name_end != std::string::npos) std::sscanf(&(*line)[name_end], ") %*c %d", &parent);
  return parent;
}

}  // namespace

std::string HeldLocks::note_of(LostFile file) const {
  return concat(notes_folder_, "/", uint64_t(file.first), "-", file.second);
}

void HeldLocks::begin(dev_t device) {
  device_ = device;
  const auto names = list_folder(notes_folder_);
  if (!names) {
    if (names.error().code != ENOENT)
      log_warning("the holders of earlier locks cannot be fenced: ", names.error().message);
    return;
  }
  const std::lock_guard lock(lost_mutex_);
  for (const std::string& name : *names) {
    uint64_t ino = 0, old_device = 0;
    if (std::sscanf(name.c_str(), "%" SCNu64 "-%" SCNu64, &ino, &old_device) != 2) continue;
    // The kernel uses a number again only once nothing is open on the old mount.
    if (old_device == device) {
      ::unlink(note_of({Ino{ino}, device}).c_str());
    } else {
      lost_[{Ino{ino}, old_device}];
    }
  }
}

std::vector<HeldLocks::LostFile> HeldLocks::lost_files() const {
  const std::lock_guard lock(lost_mutex_);
  std::optional<OpenFiles> all;
  std::vector<LostFile> files;
  for (auto at = lost_.begin(); at != lost_.end();) {
    auto& [file, descriptor] = *at;
    if (file_at(descriptor) != file) {
      if (!all) all = everybodys_open_files();
      descriptor = all->contains(file) ? all->at(file) : "";
    }
    if (descriptor.empty()) {
      ::unlink(note_of(file).c_str());
      at = lost_.erase(at);
    } else {
      files.push_back(at++->first);
    }
  }
  return files;
}

// A note need not be synced, since no process outlasts the machine.
Status HeldLocks::write_note(Ino file) {
  const std::lock_guard lock(mutex_);
  if (noted_.contains(file)) return {};
  const auto create = [&] { return open_file(note_of({file, device_}), O_WRONLY | O_CREAT); };
  Result<Fd> note = create();
  if (!note && make_folder(notes_folder_)) note = create();
  if (!note) {
    log_warning("cannot take a lock: ", note.error().message);
    return Error{ENOLCK};
  }
  noted_.insert(file);
  return {};
}

void HeldLocks::add(Ino file, StreamId stream) {
  const std::lock_guard lock(mutex_);
  streams_[file] = stream;
  generation_++;
}

void HeldLocks::remove(Ino file) {
  const std::lock_guard lock(mutex_);
  generation_ += streams_.erase(file);
  if (noted_.erase(file)) ::unlink(note_of({file, device_}).c_str());
}

std::vector<StreamId> HeldLocks::guards_of(pid_t thread, Ino but_for) const {
  std::unique_lock lock(mutex_);
  std::map<Ino, StreamId> held = streams_;
  lock.unlock();
  held.erase(but_for);
  const std::vector<LostFile> lost = lost_files();
  if (held.empty() && lost.empty()) return {};

  OpenFiles open;
  const bool known = add_open_files(thread, open);
  for (pid_t at = parent_of(thread); at > 0; at = parent_of(at)) add_open_files(at, open);
  std::vector<StreamId> guards;
  for (const auto& [file, stream] : held) {
    if (!known || has_inode(open, file)) guards.push_back(stream);
  }
  if (std::ranges::any_of(lost, [&](const LostFile& file) { return open.contains(file); }))
    guards.push_back(kLost);
  return guards;
}

bool HeldLocks::is_open_in_family(pid_t thread, Ino file) const {
  OpenFiles open;
  for (pid_t at = thread; at > 0 && !open.contains({file, device_}); at = parent_of(at))
    add_open_files(at, open);
  return open.contains({file, device_});
}

std::vector<StreamId> HeldLocks::still_held(std::vector<StreamId> streams) const {
  const std::lock_guard lock(mutex_);
  std::erase_if(streams, [this](StreamId stream) {
    return stream != kLost &&
           std::ranges::none_of(streams_, [&](const auto& held) { return held.second == stream; });
  });
  return streams;
}

uint64_t HeldLocks::note_jobs_batch(std::vector<StreamId> guards) {
  if (guards.empty()) return 0;
  const std::lock_guard lock(mutex_);
  jobs_batches_[++last_batch_] = std::move(guards);
  return last_batch_;
}

void HeldLocks::note_verdict(uint64_t batch) {
  if (batch == 0) return;
  const std::lock_guard lock(mutex_);
  jobs_batches_.erase(batch);
  judged_.notify_all();
}

void HeldLocks::await_jobs_batches(StreamId guard) {
  std::unique_lock lock(mutex_);
  judged_.wait(lock, [&, last = last_batch_] {
    return std::none_of(
        jobs_batches_.begin(), jobs_batches_.upper_bound(last),
        [&](const auto& batch) { return std::ranges::count(batch.second, guard) > 0; });
  });
}

}  // namespace ahead::client

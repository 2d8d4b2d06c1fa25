#include "client/daemon/held_locks.h"

#include <dirent.h>
#include <fcntl.h>

#include <algorithm>
#include <memory>
#include <set>

#include "base/fd.h"
#include "base/log.h"

namespace ahead::client {
namespace {

// Adds the inode numbers of a process's open files. One on another file system may pass for ours,
// which only guards more than is needed.
bool add_open_files(pid_t process, std::set<Ino>& files) {
  const std::unique_ptr<DIR, int (*)(DIR*)> folder(
      opendir(concat("/proc/", process, "/fd").c_str()), closedir);
  if (!folder) return false;
  while (const dirent* entry = readdir(folder.get())) {
    // Without the flag, this would call the mount.
    struct statx file;
    if (statx(dirfd(folder.get()), entry->d_name, AT_STATX_DONT_SYNC, STATX_INO, &file) == 0) {
      files.insert(Ino{file.stx_ino});
    }
  }
  return true;
}

pid_t parent_of(pid_t process) {
  const Result<std::string> line = read_file(concat("/proc/", process, "/stat"));
  const size_t name_end = line ? line->rfind(')') : std::string::npos;
  pid_t parent = 0;
  if (name_end != std::string::npos) std::sscanf(&(*line)[name_end], ") %*c %d", &parent);
  return parent;
}

}  // namespace

void HeldLocks::add(Ino file, StreamId stream) {
  const std::lock_guard lock(mutex_);
  streams_[file] = stream;
  generation_++;
}

void HeldLocks::remove(Ino file) {
  const std::lock_guard lock(mutex_);
  generation_ += streams_.erase(file);
}

std::vector<StreamId> HeldLocks::guards_of(pid_t thread, Ino but_for) const {
  std::unique_lock lock(mutex_);
  std::map<Ino, StreamId> held = streams_;
  lock.unlock();
  held.erase(but_for);
  if (held.empty()) return {};

  std::set<Ino> open;
  const bool known = add_open_files(thread, open);
  for (pid_t at = parent_of(thread); at > 0; at = parent_of(at)) add_open_files(at, open);
  std::vector<StreamId> guards;
  for (const auto& [file, stream] : held) {
    if (!known || open.contains(file)) guards.push_back(stream);
  }
  return guards;
}

std::vector<StreamId> HeldLocks::still_held(std::vector<StreamId> streams) const {
  const std::lock_guard lock(mutex_);
  std::erase_if(streams, [this](StreamId stream) {
    return std::ranges::none_of(streams_, [&](const auto& held) { return held.second == stream; });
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

#include "client/daemon/part_locks.h"

#include <fcntl.h>

#include <algorithm>

namespace ahead::client {
namespace {

// A job that has locked parts of more counts as having locked a part of every file.
constexpr size_t kMostFilesOfJob = 4096;

}  // namespace

void PartLocks::note(StreamId job, const Mutation& request) {
  if (request.mode == F_UNLCK || request.has(Mutation::kFlock) ||
      (request.offset == 0 && request.length == 0))
    return;
  const std::lock_guard lock(mutex_);
  if (std::set<Ino>& files = files_[job]; files.size() <= kMostFilesOfJob)
    files.insert(request.ino);
}

void PartLocks::end_job(StreamId job) {
  const std::lock_guard lock(mutex_);
  files_.erase(job);
}

bool PartLocks::has_any_on(Ino file) {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(files_, [&](const auto& job) {
    return job.second.size() > kMostFilesOfJob || job.second.contains(file);
  });
}

}  // namespace ahead::client

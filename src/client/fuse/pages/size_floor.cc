#include "client/fuse/pages/size_floor.h"

#include <signal.h>

#include <algorithm>
#include <cerrno>

namespace ahead::client::mount {

void SizeFloor::note_given(uint64_t size) {
  const MutexLock lock(mutex_);
  least_ = std::min(least_, size);
  most_ = std::max(most_, size);
}

void SizeFloor::note_given_at_open(HandleId opened, uint64_t size) {
  const MutexLock lock(mutex_);
  uint64_t& least = at_opens_.try_emplace(opened, size).first->second;
  least = std::min(least, size);
  most_ = std::max(most_, size);
}

void SizeFloor::note_awake(HandleId opened) {
  const MutexLock lock(mutex_);
  if (const auto taken = at_opens_.extract(opened)) least_ = std::min(least_, taken.mapped());
}

void SizeFloor::note_seen(uint64_t size) {
  const MutexLock lock(mutex_);
  least_ = std::min(least_, size);
  most_ = std::max(most_, size);
  is_known_ = true;
}

void SizeFloor::note_write(HandleId through, uint64_t end) {
  note_awake(through);
  const MutexLock lock(mutex_);
  least_ = is_known_ ? std::max(least_, end) : end;
  is_known_ = true;
}

bool SizeFloor::is_above(uint64_t offset) {
  const MutexLock lock(mutex_);
  return is_known_ && offset < least_ &&
         std::ranges::all_of(at_opens_, [&](const auto& open) { return offset < open.second; });
}

void SizeFloor::note_possible(uint64_t size) {
  const MutexLock lock(mutex_);
  most_ = std::max(most_, size);
}

bool SizeFloor::is_beyond_all(HandleId through, uint64_t offset) {
  const MutexLock lock(mutex_);
  return (is_known_ || at_opens_.contains(through)) && offset > most_;
}

void PendingSizes::note(pid_t thread, Ino file, uint64_t size) {
  constexpr size_t kFewestToSweep = 16;
  const MutexLock lock(mutex_);
  latest_[thread] = {file, size};
  if (latest_.size() < 2 * left_by_sweep_ + kFewestToSweep) return;
  std::erase_if(latest_, [](const auto& one) { return kill(one.first, 0) != 0 && errno == ESRCH; });
  left_by_sweep_ = latest_.size();
}

uint64_t PendingSizes::least_of(Ino file) {
  const MutexLock lock(mutex_);
  uint64_t least = UINT64_MAX;
  for (const auto& [thread, reply] : latest_) {
    if (reply.file == file) least = std::min(least, reply.size);
  }
  return least;
}

}  // namespace ahead::client::mount

#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <mutex>

#include "wire/protocol/messages.h"

namespace ahead::client {

// Remembers Verdict::room and Judgement::is_full for each volume. The mount saves writes in the
// background, and uses this to tell which of them it had better wait for. Safe on any thread.
class QuotaRooms {
 public:
  void note(const Judgement& judgement) {
    const Verdict& verdict = judgement.verdict;
    const std::vector<Inode>& about =
        verdict.inodes.empty() ? judgement.facts.inodes : verdict.inodes;
    if (about.empty() || (!verdict.room && verdict.inodes.empty())) return;
    const std::lock_guard lock(mutex_);
    if (verdict.room) {
      rooms_[volume_of(about.back().ino)] = *verdict.room;
    } else {
      rooms_.erase(volume_of(about.back().ino));
    }
  }

  void note_fullness(VolumeId volume, bool is_full) {
    const std::lock_guard lock(mutex_);
    is_full ? void(full_.insert(volume)) : void(full_.erase(volume));
  }

  bool is_full(Ino ino) const {
    const std::lock_guard lock(mutex_);
    return full_.contains(volume_of(ino));
  }

  std::optional<uint64_t> find(Ino ino) const {
    const std::lock_guard lock(mutex_);
    const auto found = rooms_.find(volume_of(ino));
    return found == rooms_.end() ? std::nullopt : std::optional(found->second);
  }

 private:
  mutable std::mutex mutex_;
  absl::flat_hash_map<VolumeId, uint64_t> rooms_;
  absl::flat_hash_set<VolumeId> full_;
};

}  // namespace ahead::client

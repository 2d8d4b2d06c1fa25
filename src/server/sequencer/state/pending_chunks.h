#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <mutex>

#include "fs/blocks.h"
#include "server/store/schema.h"

namespace ahead::server {

// A chunk that a batch has made.
struct NewChunk {
  Hash hash;
  std::shared_ptr<const std::string> bytes;
  std::optional<std::string> patch;  // what the log carries instead, if that is much smaller
};

// The chunks of entries that the store does not have yet, which later writes may build on. The ends
// of files stay a little longer: an assembler's writes may fall into two batches, and a read from
// the store would have all of the second judged twice. Any thread may call find(), and only the
// sequencer's may call the rest.
class PendingChunks {
 public:
  // Null if it is not here. The store then has it, if any file refers to it.
  std::shared_ptr<const std::string> find(const Hash& hash) const {
    const std::lock_guard lock(mutex_);
    const auto found = chunks_.find(hash);
    return found == chunks_.end() ? nullptr : found->second.bytes;
  }

  // Returns whether the entry at `position` has to carry it. One whole copy serves a whole entry,
  // but a patch goes every time, since the store counts them (server/store/chunk_writer.h).
  bool add(const NewChunk& chunk, Position position) {
    const std::lock_guard lock(mutex_);
    Pending& pending = chunks_[chunk.hash];
    if (!pending.bytes) pending.bytes = chunk.bytes;
    if (pending.written == 0) bytes_ += chunk.bytes->size();
    if (std::exchange(pending.written, position) != position) {
      order_.emplace_back(position, chunk.hash);
    }
    return chunk.patch || std::exchange(pending.written_whole, position) != position;
  }

  // The store has the entries up to `position`.
  void committed(Position position) {
    const std::lock_guard lock(mutex_);
    for (; !order_.empty() && order_.front().first <= position; order_.pop_front()) {
      const auto found = chunks_.find(order_.front().second);
      Pending& pending = found->second;
      if (pending.written != order_.front().first) continue;
      pending.written = 0;
      bytes_ -= pending.bytes->size();
      if (pending.bytes->size() == kBlockBytes) {
        chunks_.erase(found);
      } else if (!std::exchange(pending.lingers, true)) {
        lingering_.push_back(found->first);
        lingering_bytes_ += pending.weight();
      }
    }
    for (; lingering_bytes_ > kMostLingeringBytes; lingering_.pop_front()) {
      const auto found = chunks_.find(lingering_.front());
      lingering_bytes_ -= found->second.weight();
      found->second.lingers = false;
      if (found->second.written == 0) chunks_.erase(found);
    }
  }

  // Of those that the store does not have.
  uint64_t bytes() const { return bytes_; }

 private:
  static constexpr size_t kMostLingeringBytes = 4 * kMiB;

  struct Pending {
    size_t weight() const { return bytes->size() + 256; }

    std::shared_ptr<const std::string> bytes;
    Position written = 0;        // the last entry that carries it; 0 once the store has that
    Position written_whole = 0;  // the last that carries all of it
    bool lingers = false;
  };

  mutable std::mutex mutex_;  // for `chunks_`
  absl::flat_hash_map<Hash, Pending, std::hash<Hash>> chunks_;
  std::deque<std::pair<Position, Hash>> order_;
  std::deque<Hash> lingering_;
  uint64_t bytes_ = 0, lingering_bytes_ = 0;
};

}  // namespace ahead::server

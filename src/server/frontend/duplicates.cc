#include "server/frontend/duplicates.h"

#include <absl/container/node_hash_map.h>

#include "fs/blocks.h"
#include "server/store/access.h"
#include "wire/content/deduplicate.h"

namespace ahead::server {
namespace {

// Reads what one user may read of one snapshot, and each row and index chunk only once.
class Reader {
 public:
  Reader(const State& state, const Identity& user, const Handles& handles)
      : state_(state), user_(user), reach_(user, handles, [this](Ino ino) { return row(ino); }) {}

  const Inode* readable_file(Ino ino) {
    const InodeRow* const found = row(ino);
    const bool readable = found && found->inode.is_file() && reach_.reaches(*found) &&
                          may_read_content(user_, *found);
    return readable ? &found->inode : nullptr;
  }

  // Empty unless `file`, which is from `state`, has that chunk at that place.
  std::optional<std::string> block(const State& state, const Inode& file,
                                   const Omission& omission) {
    const uint64_t offset = omission.origin.offset;
    if (offset >= file.size) return std::nullopt;
    Hash hash = file.content;
    for (int height = height_for(file.size); height > 0 && !hash.empty(); height--) {
      const auto [index, added] = indexes_.try_emplace(hash);
      if (added) index->second = state.read(chunk_key(hash)).value_or("");
      hash = child_of(index->second, child_towards(offset, height));
    }
    return hash == omission.chunk ? state.read(chunk_key(hash)) : std::nullopt;
  }

 private:
  const InodeRow* row(Ino ino) {
    const auto [at, added] = rows_.try_emplace(ino);
    if (added) at->second = state_.get(inode_key(ino));
    return at->second ? &*at->second : nullptr;
  }

  const State& state_;
  const Identity& user_;
  absl::node_hash_map<Ino, std::optional<InodeRow>> rows_;
  absl::flat_hash_map<Hash, std::string, std::hash<Hash>> indexes_;
  Reach reach_;
};

}  // namespace

Batch DuplicateRestorer::restore(const DeduplicatedBatch& deduplicated,
                                 const std::shared_ptr<const State>& state, const Identity& user,
                                 const Handles& handles, Clock::time_point now) {
  Reader reader(*state, user, handles);
  const auto pin_of = [this](Ino ino) {
    return std::ranges::find_if(pins_, [&](const Pin& pin) { return pin.file.ino == ino; });
  };
  Batch whole = restore_duplicates(deduplicated, [&](const Omission& omission) {
    // Even a pinned version is only for a user who may still read the file.
    const Inode* const file = reader.readable_file(omission.origin.file);
    if (!file) return std::optional<std::string>();
    std::optional<std::string> bytes = reader.block(*state, *file, omission);
    if (const auto pin = pin_of(file->ino); pin != pins_.end()) {
      pin->used = now;
      if (!bytes) bytes = reader.block(*pin->state, pin->file, omission);
    }
    return bytes;
  });

  for (const Ino ino :
       std::span(deduplicated.pins).last(std::min(deduplicated.pins.size(), kMaxPinnedOrigins))) {
    const Inode* const file = reader.readable_file(ino);
    if (!file) continue;
    if (const auto earlier = pin_of(ino); earlier != pins_.end()) pins_.erase(earlier);
    if (pins_.size() == kMaxPinnedOrigins) pins_.pop_front();
    pins_.push_back({*file, state, now});
  }
  return whole;
}

void DuplicateRestorer::expire(Clock::time_point now) {
  std::erase_if(pins_, [&](const Pin& pin) {
    return now > pin.used + std::chrono::seconds(kPinnedOriginSeconds);
  });
}

}  // namespace ahead::server

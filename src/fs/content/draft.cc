#include "fs/content/draft.h"

#include <algorithm>
#include <unordered_map>

#include "fs/holes.h"

namespace ahead::inline fs {

class Draft::Builder {
 public:
  // A part of the old tree. At offset 0 its height may differ from that of what replaces it.
  struct Old {
    Hash hash;
    int height = 0;
  };

  Builder(const Draft& draft, const ChunkSource& source, const ChunkSink& sink, BlockHashes* known)
      : draft_(draft), source_(source), sink_(sink), known_(known) {}

  Result<Hash> build(int height, uint64_t start, Old old) {
    const Survey found = survey(start, start + span_at(height));
    if (!found.keeps_old) old = {};
    for (; old.height > height && !old.hash.empty(); old.height--) {
      auto index = source_(old.hash);
      AHEAD_TRY(index);
      old.hash = child_of(*index, 0);
    }
    if (old.hash.empty() && !found.has_bytes) return Hash{};
    if (!found.changed && old.height == height) return old.hash;
    return height == 0 ? build_leaf(start, old.hash) : build_index(height, start, old);
  }

 private:
  struct Survey {
    bool changed = false;
    bool has_bytes = false;
    bool keeps_old = false;
  };

  // Calls `visit` with the part of each extent that lies in [start, end).
  void each_extent(uint64_t start, uint64_t end, const auto& visit) const {
    auto at = draft_.extents_.upper_bound(start);
    if (at != draft_.extents_.begin() && std::prev(at)->second.end > start) --at;
    for (; at != draft_.extents_.end() && at->first < end; ++at) {
      const uint64_t from = std::max(start, at->first);
      const char* bytes = at->second.bytes;
      visit(from,
            Extent{std::min(end, at->second.end), bytes ? bytes + (from - at->first) : bytes});
    }
  }

  Survey survey(uint64_t start, uint64_t end) const {
    Survey found;
    uint64_t covered = start;
    each_extent(start, end, [&](uint64_t from, Extent extent) {
      found.changed = true;
      found.has_bytes |= extent.bytes != nullptr;
      if (from == covered) covered = extent.end;
    });
    found.keeps_old = covered < std::min(end, draft_.old_size_);
    return found;
  }

  Result<std::string> load(const Hash& hash) const {
    return hash.empty() ? Result(std::string()) : source_(hash);
  }

  Hash emit(ChunkKind kind, std::string bytes, const Hash& origin) const {
    bytes.resize(without_trailing_zeros(bytes).size());
    const Hash hash = hash_chunk(bytes);
    if (!hash.empty()) sink_(hash, {kind, std::move(bytes)}, origin);
    return hash;
  }

  // Null unless one write covers the range.
  const char* written_at_once(uint64_t start, uint64_t end) const {
    const char* bytes = nullptr;
    each_extent(start, end, [&](uint64_t from, Extent extent) {
      if (from == start && extent.end == end) bytes = extent.bytes;
    });
    return bytes;
  }

  Result<Hash> build_leaf(uint64_t start, const Hash& old) {
    const uint64_t end = std::min(start + kBlockBytes, draft_.size_);
    const ChunkKind kind = draft_.size_ > kBlockBytes ? ChunkKind::leaf : ChunkKind::whole;
    if (const char* const written = written_at_once(start, end)) {
      const std::string_view bytes = without_trailing_zeros({written, end - start});
      const Hash hash = known_ ? known_->of(bytes) : hash_chunk(bytes);
      if (!hash.empty()) sink_(hash, {kind, std::string(bytes)}, {});
      return hash;
    }
    auto block = load(old);
    AHEAD_TRY(block);
    block->resize(end - start);
    each_extent(start, end, [&](uint64_t from, Extent extent) {
      char* const target = block->data() + (from - start);
      if (extent.bytes) {
        std::memcpy(target, extent.bytes, extent.end - from);
      } else {
        std::memset(target, 0, extent.end - from);
      }
    });
    return emit(kind, std::move(*block), old);
  }

  Result<Hash> build_index(int height, uint64_t start, const Old& old) {
    const bool grown = old.height < height;
    auto old_index = load(grown ? Hash{} : old.hash);
    AHEAD_TRY(old_index);
    std::string index;
    for (uint64_t child = 0; child < kFanOut && start < draft_.size_; child++) {
      const Old below = grown && child == 0 ? old : Old{child_of(*old_index, child), height - 1};
      auto hash = build(height - 1, start, below);
      AHEAD_TRY(hash);
      index += bytes_of(*hash);
      start += span_at(height - 1);
    }
    return emit(ChunkKind::index, std::move(index), grown ? Hash{} : old.hash);
  }

  const Draft& draft_;
  const ChunkSource& source_;
  const ChunkSink& sink_;
  BlockHashes* const known_;
};

void Draft::apply(const Mutation& mutation) {
  if (mutation.verb == Verb::resize) return resize(mutation.offset);
  if (mutation.verb == Verb::zero) return zero(mutation.offset, mutation.length);
  if (mutation.verb == Verb::create) return write(0, mutation.data);
  write(mutation.has(Mutation::kAppend) ? size_ : mutation.offset, mutation.data);
}

void Draft::write(uint64_t offset, std::string_view bytes) {
  size_ = std::max(size_, offset + bytes.size());
  cover(offset, {offset + bytes.size(), bytes.data()});
}

void Draft::zero(uint64_t offset, uint64_t length) {
  if (offset < size_) cover(offset, {offset + std::min(length, size_ - offset)});
}

void Draft::resize(uint64_t size) {
  cover(size, {size_});
  size_ = size;
}

void Draft::split_at(uint64_t offset) {
  const auto next = extents_.lower_bound(offset);
  if (next == extents_.begin()) return;
  auto& [start, extent] = *std::prev(next);
  if (extent.end <= offset) return;
  const char* const rest = extent.bytes ? extent.bytes + (offset - start) : nullptr;
  extents_.emplace_hint(next, offset, Extent{extent.end, rest});
  extent.end = offset;
}

void Draft::cover(uint64_t start, Extent extent) {
  if (start >= extent.end) return;
  split_at(start);
  split_at(extent.end);
  const auto next = extents_.erase(extents_.lower_bound(start), extents_.lower_bound(extent.end));
  extents_.emplace_hint(next, start, extent);
}

uint64_t Draft::bytes_to_hash() const {
  const int height = height_for(size_);
  uint64_t total = std::max(height - height_for(old_size_), 0) * kIndexChunkBytes;
  for (int level = 0; level <= height; level++) {
    const uint64_t span = span_at(level);
    uint64_t chunks = 0, next = 0;  // `next` is the first chunk that is yet to be counted
    const auto count = [&](uint64_t first, uint64_t last) {
      chunks += last + 1 - std::min(std::max(first, next), last + 1);
      next = std::max(next, last + 1);
    };
    for (const auto& [start, extent] : extents_) {
      if (start >= size_) {  // what a truncation cut off, perhaps in the middle of a chunk
        count(size_ / span, size_ / span);
      } else if (const uint64_t last = (std::min(extent.end, size_) - 1) / span; extent.bytes) {
        count(start / span, last);
      } else {  // the chunks within a hole are dropped unread
        count(start / span, start / span);
        count(last, last);
      }
    }
    total += chunks * (level == 0 ? std::min(size_, kBlockBytes) : kIndexChunkBytes);
  }
  return total;
}

uint64_t Draft::bytes_to_count() const {
  if (!old_holes_ || old_root_.empty()) return 0;
  const auto indexes_over = [](uint64_t bytes) {
    return (bytes / span_at(1) + 1) * kIndexChunkBytes;
  };
  uint64_t total = *old_holes_ == 0 ? indexes_over(old_size_) : 0;
  for (const auto& [start, extent] : extents_) {
    if (!extent.bytes) total += indexes_over(extent.end - start);
  }
  return total;
}

Result<Hash> Draft::finish(const ChunkSource& source, const ChunkSink& sink,
                           BlockHashes* known) const {
  return Builder(*this, source, sink, known)
      .build(height_for(size_), 0, {old_root_, height_for(old_size_)});
}

Result<Hash> Draft::finish(const ChunkSource& source, const ChunkSink& sink, BlockCounter& counter,
                           HoleCount& count) const {
  if (!old_holes_) return finish(source, sink);
  std::unordered_map<Hash, std::string> new_indexes;
  Result<Hash> root = finish(source, [&](const Hash& hash, Chunk chunk, const Hash& origin) {
    if (chunk.kind == ChunkKind::index) new_indexes[hash] = chunk.bytes;
    sink(hash, std::move(chunk), origin);
  });
  AHEAD_TRY(root);
  const ChunkSource indexes = [&](const Hash& hash) {
    const auto made = new_indexes.find(hash);
    return made == new_indexes.end() ? source(hash) : Result(made->second);
  };
  const Tree old{old_root_, height_for(old_size_)};
  uint64_t full = blocks_in(old_size_) - *old_holes_;
  if (*old_holes_ == 0) AHEAD_TRY(assign(full, counter.count(old)));
  BlockDifference changed;
  AHEAD_TRY(compare_holes(old, {*root, height_for(size_)}, indexes, counter, changed));
  full += changed.filled.size() - changed.emptied;
  count.filled = std::move(changed.filled);
  count.holes = blocks_in(size_) - std::min(full, blocks_in(size_));
  return root;
}

}  // namespace ahead::inline fs

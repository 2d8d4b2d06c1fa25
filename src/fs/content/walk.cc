#include "fs/content/walk.h"

#include <algorithm>

#include "fs/blocks.h"

namespace ahead::inline fs {

TreeWalk::TreeWalk(const Hash& root, uint64_t size, uint64_t offset, uint64_t length)
    : start_(std::min(offset, size)), end_(start_ + std::min(length, size - start_)) {
  if (root.empty() || start_ == end_) return;
  const int height = height_for(size);
  stack_.push_back({root, height, 0, height == 0 ? ChunkKind::whole : ChunkKind::index});
}

std::optional<TreeNode> TreeWalk::next() {
  if (stack_.empty()) return std::nullopt;
  const TreeNode node = stack_.back();
  stack_.pop_back();
  return node;
}

void TreeWalk::enter(const TreeNode& node, std::string_view index) {
  const int height = node.height - 1;
  const uint64_t first = child_towards(std::max(start_, node.offset), node.height);
  const uint64_t end = std::min(end_, node.offset + span_at(node.height));
  for (uint64_t child = child_towards(end - 1, node.height) + 1; child-- > first;) {
    const Hash hash = child_of(index, child);
    if (hash.empty()) continue;
    stack_.push_back({hash, height, node.offset + child * span_at(height),
                      height == 0 ? ChunkKind::leaf : ChunkKind::index});
  }
}

}  // namespace ahead::inline fs

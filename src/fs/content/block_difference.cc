#include "fs/content/block_difference.h"

#include <algorithm>

#include "fs/blocks.h"

namespace ahead::inline fs {

Status visit_changed_holes(const Tree& before, const Tree& after, const ChunkSource& source,
                           const BlockVisitor& visit, uint64_t first_block) {
  if (before.root == after.root && (before.height == after.height || before.root.empty()))
    return {};
  const int height = std::max(before.height, after.height);
  if (height == 0) {
    if (before.root.empty() || after.root.empty()) visit(first_block, before.root.empty());
    return {};
  }
  const auto index_of = [&](const Tree& tree) {
    return tree.height < height || tree.root.empty() ? Result(std::string()) : source(tree.root);
  };
  const Result<std::string> old_index = index_of(before), new_index = index_of(after);
  AHEAD_TRY(old_index);
  AHEAD_TRY(new_index);
  for (uint64_t child = 0; child < kFanOut; child++) {
    // The lower of the two trees lies within the other's first child.
    const auto below = [&](const Tree& tree, std::string_view index) {
      return tree.height < height && child == 0 ? tree : Tree{child_of(index, child), height - 1};
    };
    AHEAD_TRY(visit_changed_holes(below(before, *old_index), below(after, *new_index), source,
                                  visit,
                                  first_block + child * (span_at(height - 1) / kBlockBytes)));
  }
  return {};
}

}  // namespace ahead::inline fs

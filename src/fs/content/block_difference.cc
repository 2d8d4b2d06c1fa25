#include "fs/content/block_difference.h"

#include <algorithm>

namespace ahead::inline fs {

Result<uint64_t> BlockCounter::count(const Tree& tree) {
  constexpr size_t kMostKnown = 1 << 18;
  if (tree.root.empty() || tree.height == 0) return uint64_t{!tree.root.empty()};
  auto& known = known_[tree.height];
  if (const auto found = known.find(tree.root); found != known.end()) return found->second;
  const Result<std::string> index = source_(tree.root);
  AHEAD_TRY(index);
  uint64_t blocks = 0;
  for (uint64_t child = 0; child < kFanOut; child++) {
    const Result<uint64_t> below = count({child_of(*index, child), tree.height - 1});
    AHEAD_TRY(below);
    blocks += *below;
  }
  if (known.size() == kMostKnown) known.clear();
  return known[tree.root] = blocks;
}

Status compare_holes(const Tree& before, const Tree& after, const ChunkSource& source,
                     BlockCounter& counter, BlockDifference& found, uint64_t first_block) {
  if (before.root == after.root && (before.height == after.height || before.root.empty()))
    return {};
  if (after.root.empty()) {
    const Result<uint64_t> dropped = counter.count(before);
    AHEAD_TRY(dropped);
    found.emptied += *dropped;
    return {};
  }
  const int height = std::max(before.height, after.height);
  if (height == 0) {
    if (before.root.empty()) found.filled.push_back(first_block);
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
    AHEAD_TRY(compare_holes(below(before, *old_index), below(after, *new_index), source, counter,
                            found, first_block + child * (span_at(height - 1) / kBlockBytes)));
  }
  return {};
}

}  // namespace ahead::inline fs

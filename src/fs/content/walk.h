#pragma once

#include <optional>
#include <vector>

#include "fs/content/chunk.h"

namespace ahead::inline fs {

struct TreeNode {
  Hash hash;
  int height = 0;       // 0 for a leaf
  uint64_t offset = 0;  // of the first byte that it covers
  ChunkKind kind{};
};

// Goes through the chunks on the way to a range of a file's bytes, parents first, and passes over
// holes. It reads nothing: an index chunk's children come only if the caller enters it.
class TreeWalk {
 public:
  TreeWalk(const Hash& root, uint64_t size, uint64_t offset = 0, uint64_t length = UINT64_MAX);

  std::optional<TreeNode> next();
  // `index` holds the bytes of `node`, which next() has just returned.
  void enter(const TreeNode& node, std::string_view index);

 private:
  uint64_t start_;
  uint64_t end_;
  std::vector<TreeNode> stack_;
};

}  // namespace ahead::inline fs

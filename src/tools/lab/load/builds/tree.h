// The shape of the trees that simulated builds use: that of the chip workspace in bench/.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <random>
#include <string>
#include <vector>

#include "client/link/direct_link.h"

namespace ahead::tools::lab {

// A node's number is its inode's, less that of the tree's top. Node 0 is the top.
struct TreeShape {
  struct Node {
    uint32_t folder = 0;
    std::string name;
    bool is_folder = false;
    uint32_t bytes = 0;
    std::vector<uint32_t> children;
    absl::flat_hash_map<std::string, uint32_t> named;  // the same
  };

  // One block of the chip for each, with its RTL files, models and headers: 600 files.
  static TreeShape of_workspace(uint64_t blocks);
  // The directories of the include path, with the headers that all workspaces share.
  static TreeShape of_shared_headers();

  uint32_t add(uint32_t folder, std::string name, uint32_t bytes = 0);  // 0 bytes for a folder
  uint32_t child(uint32_t folder, std::string_view name) const;         // 0 if there is none

  std::vector<Node> nodes;
};

// A tree that the librarian has saved, with new content for each run.
struct SavedTree {
  static Result<SavedTree> create(client::DirectLink& link, const TreeShape& shape, Ino parent,
                                  const std::string& name);

  Ino ino(uint32_t node) const { return Ino{static_cast<uint64_t>(top) + node}; }

  Ino top{};
  std::vector<Inode> inodes;  // as they were at first
};

}  // namespace ahead::tools::lab

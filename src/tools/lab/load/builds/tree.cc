#include "tools/lab/load/builds/tree.h"

#include "base/log.h"
#include "fs/blocks.h"
#include "tools/lab/load/sources.h"

namespace ahead::tools::lab {
namespace {

constexpr int kModels = 20, kBlockHeaders = 60, kRtlFolders = 11, kRtlFiles = 517;
constexpr int kSearchFolders = 12, kSharedHeaders = 200;

}  // namespace

uint32_t TreeShape::add(uint32_t folder, std::string name, uint32_t bytes) {
  const auto number = static_cast<uint32_t>(nodes.size());
  nodes.push_back({folder, std::move(name), bytes == 0, bytes});
  if (number == 0) return number;
  nodes[folder].children.push_back(number);
  nodes[folder].named[nodes[number].name] = number;
  return number;
}

uint32_t TreeShape::child(uint32_t folder, std::string_view name) const {
  const auto found = nodes[folder].named.find(absl::string_view(name.data(), name.size()));
  return found == nodes[folder].named.end() ? 0 : found->second;
}

TreeShape TreeShape::of_workspace(uint64_t blocks) {
  std::mt19937_64 random(std::random_device{}());
  std::lognormal_distribution<> rtl_bytes(7.2, 1.0);
  TreeShape shape;
  shape.add(0, "");
  shape.add(0, "Makefile", 1500);
  const uint32_t all = shape.add(0, "blocks");
  for (uint64_t number = 0; number < blocks; number++) {
    const std::string name = concat("block", number);
    const uint32_t block = shape.add(all, name);
    shape.add(block, "Makefile", 800);
    const uint32_t headers = shape.add(block, "include");
    for (int i = 0; i < kBlockHeaders; i++) shape.add(headers, concat(name, "_regs", i, ".h"), 800);
    const uint32_t models = shape.add(block, "model");
    for (int i = 0; i < kModels; i++) shape.add(models, concat(name, "_model", i, ".c"), 1600);
    const uint32_t rtl = shape.add(block, "rtl");
    for (int unit = 0; unit < kRtlFolders; unit++) {
      const uint32_t folder = shape.add(rtl, concat("unit", unit));
      for (int i = unit; i < kRtlFiles; i += kRtlFolders) {
        shape.add(folder, concat(name, "_m", i, ".v"),
                  std::clamp<uint64_t>(rtl_bytes(random), 100, kBlockBytes));
      }
    }
  }
  return shape;
}

TreeShape TreeShape::of_shared_headers() {
  TreeShape shape;
  shape.add(0, "");
  for (int i = 0; i < kSearchFolders; i++) shape.add(0, concat("lib", i));
  for (int i = 0; i < kSharedHeaders; i++)
    shape.add(1 + (i + 7) % kSearchFolders, concat("common", i, ".h"), 800);
  return shape;
}

Result<SavedTree> SavedTree::create(client::DirectLink& link, const TreeShape& shape, Ino parent,
                                    const std::string& name) {
  const Result<Ino> lease = link.lease();
  AHEAD_TRY(lease);
  SavedTree tree{.top = in_volume(volume_of(parent), static_cast<uint64_t>(*lease))};
  std::mt19937_64 random(std::random_device{}());
  std::vector<Ino> inos;
  for (const TreeShape::Node& node : shape.nodes) {
    const Ino ino = inos.emplace_back(tree.ino(inos.size()));
    AHEAD_TRY(link.make({.verb = Verb::create,
                         .ino = ino,
                         .folder = ino == tree.top ? parent : tree.ino(node.folder),
                         .name = ino == tree.top ? name : node.name,
                         .mode = node.is_folder ? S_IFDIR | 0755U : S_IFREG | 0666U}));
    if (node.is_folder) continue;
    AHEAD_TRY(link.make({.verb = Verb::write, .ino = ino, .data = make_text(random, node.bytes)}));
  }
  AHEAD_TRY(link.save());
  tree.inodes.resize(inos.size());
  for (size_t first = 0; first < inos.size(); first += kInodesKeptOpenAtOnce) {
    const auto part =
        std::span(inos).subspan(first, std::min(kInodesKeptOpenAtOnce, inos.size() - first));
    AHEAD_TRY(link.ask(FetchInodes{{part.begin(), part.end()}}, [&](const Reply& reply, bool) {
      for (const Inode& inode : reply.facts.inodes)
        tree.inodes.at(static_cast<uint64_t>(inode.ino) - static_cast<uint64_t>(tree.top)) = inode;
      return Status();
    }));
  }
  return tree;
}

}  // namespace ahead::tools::lab

#include "client/fuse/nodes.h"

#include <map>
#include <shared_mutex>

namespace ahead::client::mount {
namespace {

// An Ino leaves only two bits free, which is no room for the rest of a Node. So such a number
// holds, in place of the inode's leased range, an index in a list. That has a Node for the range's
// first inode, which stands for all the others.
constexpr fuse_ino_t kListedBit = uint64_t{1} << 62;

class Ranges {
 public:
  uint64_t index_of(const Node& range) {
    const std::lock_guard lock(mutex_);
    const auto [entry, is_new] = indexes_.try_emplace(range, ranges_.size());
    if (is_new) ranges_.push_back(range);
    return entry->second;
  }
  Node at(uint64_t index) {
    const std::shared_lock lock(mutex_);
    return ranges_.at(index);
  }

 private:
  std::shared_mutex mutex_;
  std::vector<Node> ranges_;
  std::map<Node, uint64_t> indexes_;
};

Ranges& ranges() {
  static Ranges all;
  return all;
}

}  // namespace

fuse_ino_t number_of(const Node& node) {
  const auto number = static_cast<uint64_t>(node.ino);
  if (node == Node{node.ino}) return number;
  if (node == Node{node.ino, kByInodeAlias}) return kByInodeNode | number;
  Node range = node;
  range.ino = Ino{number - number % kLeaseInos};
  return kListedBit | (ranges().index_of(range) * kLeaseInos + number % kLeaseInos);
}

Node node_at(fuse_ino_t number) {
  if (!(number & kListedBit))
    return {Ino{number & ~kByInodeNode}, number & kByInodeNode ? kByInodeAlias : 0};
  Node node = ranges().at((number & ~kListedBit) / kLeaseInos);
  node.ino = Ino{static_cast<uint64_t>(node.ino) + number % kLeaseInos};
  return node;
}

}  // namespace ahead::client::mount

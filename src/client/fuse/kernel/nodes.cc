#include "client/fuse/kernel/nodes.h"

#include <map>
#include <mutex>
#include <shared_mutex>

#include "base/limits.h"

namespace ahead::client::mount {
namespace {

// An Ino leaves only two bits free, which is no room for the rest of a Node. So such a number
// holds, in place of the inode's leased range, an index in a list. That has a Node for the range's
// first inode, which stands for all the others.
constexpr fuse_ino_t kListedBit = uint64_t{1} << 62;

using Range = std::pair<Node, uint32_t>;  // with its snapshot's id

class Ranges {
 public:
  uint64_t index_of(const Range& range) {
    const std::lock_guard lock(mutex_);
    const auto [entry, is_new] = indexes_.try_emplace(range, ranges_.size());
    if (is_new) ranges_.push_back(range);
    return entry->second;
  }
  Range at(uint64_t index) {
    const std::shared_lock lock(mutex_);
    return ranges_.at(index);
  }

 private:
  std::shared_mutex mutex_;
  std::vector<Range> ranges_;
  std::map<Range, uint64_t> indexes_;
};

Ranges& ranges() {
  static Ranges all;
  return all;
}

}  // namespace

fuse_ino_t number_of(const Node& node, uint32_t snapshot_id) {
  const auto number = static_cast<uint64_t>(node.ino);
  if (snapshot_id == 0 && node == Node{node.ino}) return number;
  if (snapshot_id == 0 && node == Node{node.ino, kByInodeAlias}) return kByInodeNode | number;
  Node range = node;
  range.ino = Ino{number - number % kLeaseInos};
  return kListedBit | (ranges().index_of({range, snapshot_id}) * kLeaseInos + number % kLeaseInos);
}

uint32_t snapshot_id_at(fuse_ino_t number) {
  return number & kListedBit ? ranges().at((number & ~kListedBit) / kLeaseInos).second : 0;
}

Node node_at(fuse_ino_t number) {
  if (!(number & kListedBit))
    return {Ino{number & ~kByInodeNode}, number & kByInodeNode ? kByInodeAlias : 0};
  Node node = ranges().at((number & ~kListedBit) / kLeaseInos).first;
  node.ino = Ino{static_cast<uint64_t>(node.ino) + number % kLeaseInos};
  return node;
}

}  // namespace ahead::client::mount

#include "client/fuse/nodes.h"

#include <mutex>
#include <unordered_map>

namespace ahead::client::mount {
namespace {

// An Ino leaves only two bits free, which is no room for an alias. So a stand-in holds, in place of
// the inode's leased range, that range's index in a list. Few ranges ever have a stand-in.
constexpr fuse_ino_t kStandInBit = uint64_t{1} << 62;
constexpr int kAliasShift = 53;

class Ranges {
 public:
  uint64_t index_of(uint64_t range) {
    const std::lock_guard lock(mutex_);
    const auto [entry, is_new] = indexes_.try_emplace(range, ranges_.size());
    if (is_new) ranges_.push_back(range);
    return entry->second;
  }
  uint64_t at(uint64_t index) {
    const std::lock_guard lock(mutex_);
    return ranges_.at(index);
  }

 private:
  std::mutex mutex_;
  std::vector<uint64_t> ranges_;
  std::unordered_map<uint64_t, uint64_t> indexes_;
};

Ranges& ranges() {
  static Ranges all;
  return all;
}

}  // namespace

fuse_ino_t node_for(Ino ino, Alias alias) {
  const auto number = static_cast<uint64_t>(ino);
  if (alias == 0) return number;
  if (alias == kByInodeAlias) return kByInodeNode | number;
  return kStandInBit | uint64_t{alias} << kAliasShift |
         (ranges().index_of(number / kLeaseInos) * kLeaseInos + number % kLeaseInos);
}

Ino ino_of(fuse_ino_t node) {
  if (!(node & kStandInBit)) return Ino{node & ~kByInodeNode};
  const uint64_t packed = node % (uint64_t{1} << kAliasShift);
  return Ino{ranges().at(packed / kLeaseInos) * kLeaseInos + packed % kLeaseInos};
}

Alias alias_of(fuse_ino_t node) {
  if (node & kStandInBit) return node >> kAliasShift & kStandIns;
  return node & kByInodeNode ? kByInodeAlias : 0;
}

}  // namespace ahead::client::mount

#include "server/store/snapshot_sizes.h"

#include "fs/blocks.h"
#include "fs/content/walk.h"

namespace ahead::server {
namespace {

constexpr size_t kWorkAtOnce = 50'000, kMostEntered = 1 << 20;
constexpr int kScansInAPass = 2;

uint64_t short_name(const Hash& hash) {
  uint64_t name = 0;
  std::memcpy(&name, hash.bytes.data(), sizeof name);
  return name;
}

}  // namespace

Reply SnapshotSizes::next() {
  SnapshotReport report = list_snapshots(state_);
  const auto is_done = [&] {
    return report.snapshots.empty() || scan_ == 2 * kScansInAPass ||
           (scan_ >= kScansInAPass && blocks_.empty());
  };
  for (size_t work = 0; !is_done();) {
    const Table table = scan_ % kScansInAPass == 0 ? Table::old_inodes : Table::inodes;
    state_.scan(prefix_of(table), std::exchange(cursor_, {}),
                [&](std::string_view key, std::string_view value) {
                  if (++work > kWorkAtOnce) return cursor_ = key, false;
                  const std::optional<InodeRow> row = state_.parse<InodeRow>(value);
                  if (row) visit(key, *row, work);
                  return row.has_value();
                });
    if (!cursor_.empty()) return {.more = true};
    scan_++;
  }
  report.frees.resize(report.snapshots.size());
  for (const auto& [name, block] : blocks_) {
    if (block.owner != kShared) report.frees.at(block.owner) += block.bytes * one_in_;
  }
  return {.snapshots = std::move(report)};
}

void SnapshotSizes::visit(std::string_view key, const InodeRow& row, size_t& work) {
  const Inode& inode = row.inode;
  // A removed file stays for a grace period, and then only for the snapshots taken meanwhile.
  const bool is_history = table_of(key) == Table::old_inodes;
  const auto [first, end] = snapshots_.showing(is_history ? key : "", row.since);
  const bool is_live = !is_history && inode.links > 0;
  if (!is_live && first >= end) return;
  const uint8_t owner = is_live || end - first > 1 ? kShared : first;
  if ((owner == kShared) != (scan_ >= kScansInAPass)) return;
  if (entered_.size() > kMostEntered) entered_.clear();
  TreeWalk walk(inode.content, inode.size);
  for (auto node = walk.next(); node; node = walk.next(), work++) {
    const uint64_t name = short_name(node->hash);
    if (node->height == 0) {
      note(name, {static_cast<uint32_t>(std::min<uint64_t>(kBlockBytes, inode.size - node->offset)),
                  owner});
    } else if (entered_.emplace(name, node->height, owner).second) {
      if (const auto index = state_.chunk(node->hash)) walk.enter(*node, *index);
    }
  }
}

void SnapshotSizes::note(uint64_t block, Block found) {
  if (block % one_in_ != 0) return;
  if (found.owner == kShared) return void(blocks_.erase(block));
  Block& known = blocks_.try_emplace(block, found).first->second;
  if (known.owner != found.owner) known.owner = kShared;
  if (blocks_.size() <= most_blocks_) return;
  one_in_ *= 2;
  absl::erase_if(blocks_, [this](const auto& one) { return one.first % one_in_ != 0; });
}

}  // namespace ahead::server

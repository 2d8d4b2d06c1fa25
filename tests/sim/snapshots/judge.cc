#include "sim/snapshots/judge.h"

#include "server/store/difference.h"
#include "server/store/fsck.h"

namespace ahead::sim {
namespace {

template <class T>
std::optional<T> value_of(const Row& row) {
  return row.value ? decode<T>(*row.value).value() : std::optional<T>();
}

}  // namespace

void SnapshotJudge::committed(std::string_view encoded) {
  store_.apply(encoded);
  for (const auto entry = Entry::parse(encoded); const Row& row : entry->rows) follow(row);
  // By the rule in docs/operate/quotas.md, written again.
  int64_t bytes = 0;
  for (const auto& [ino, inode] : live_.inodes) {
    if (ino == Ino::root) continue;
    // No file here that has a hole has a second block.
    expect(inode.hole_blocks == 0 || inode.content.empty(), "a block with bytes counts as a hole");
    const uint64_t size = inode.hole_blocks == 0 ? inode.size : 0;
    bytes += inode.is_folder()
                 ? 512
                 : std::max<int64_t>((size + 511) / 512, 1) * 512 + (inode.links - 1) * 512;
    bytes += live_.xattrs.contains(ino) ? std::ssize(live_.xattrs.at(ino)) : 0;
  }
  expect(usage_[QuotaId::volume].bytes == bytes, "the volume's usage is wrong");
  for (const auto& [name, snapshot] : snapshots_) {
    if (!snapshot.is_deleted && percent(10)) check(snapshot);
  }
}

void SnapshotJudge::follow(const Row& row) {
  const Table table = table_of(row.key);
  const Ino ino{number_of(row.key)};
  if (table == Table::snapshots)
    return follow_snapshot(SnapshotSlot(ino), value_of<SnapshotRow>(row));
  if (table == Table::usage) {
    const UsageRow now = *value_of<UsageRow>(row),
                   before = std::exchange(usage_[QuotaId(ino)], now);
    return expect(!now.limit || now.bytes <= before.bytes || uint64_t(now.bytes) <= *now.limit,
                  "usage has grown past a quota");
  }
  if (table != Table::inodes && table != Table::names && table != Table::xattrs) return;
  expect(!is_frozen(ino), "a row of a snapshot was written");
  if (in_snapshot(ino)) return;
  if (table == Table::inodes) return follow_inode(ino, value_of<InodeRow>(row));
  if (table == Table::xattrs) {
    live_.xattrs.erase(ino);
    if (row.value) live_.xattrs[ino] = value_of<XattrsRow>(row)->bytes;
    return;
  }
  const std::pair place(ino, std::string(rest_of(row.key)));
  live_.names.erase(place);
  if (row.value && place.second != kSnapshotsFolder)
    live_.names[place] = value_of<NameRow>(row)->ino;
}

void SnapshotJudge::follow_inode(Ino ino, const std::optional<InodeRow>& row) {
  live_.inodes.erase(ino);
  if (!row || row->inode.links == 0) return;
  live_.inodes[ino] = row->inode;
  if (const auto copied = originals_.extract(ino)) {
    const Inode& original = copied.mapped();
    expect(row->inode.content == original.content && row->inode.size == original.size,
           "a copy differs from its original");
    count("copies from snapshots");
  }
}

void SnapshotJudge::follow_snapshot(SnapshotSlot slot, const std::optional<SnapshotRow>& row) {
  if (!row) {
    for (auto& [name, snapshot] : snapshots_) {
      if (snapshot.row.slot != slot || std::exchange(snapshot.is_deleted, true)) continue;
      expect(snapshot.may_be_deleted, "a snapshot was deleted unasked");
      count("snapshots deleted");
    }
    return;
  }
  const auto [taken, is_new] = snapshots_.try_emplace(row->name, Taken{*row, live_});
  if (is_new) count("snapshots taken");
  expect(taken->second.row.id == row->id, "a snapshot was taken twice");
  taken->second.row = *row;
}

void SnapshotJudge::check(const Taken& snapshot) const {
  const SnapshotSlot slot = snapshot.row.slot;
  const Picture& then = snapshot.picture;
  Picture shown;
  for (const auto& [ino, inode] : then.inodes) {
    std::optional<InodeRow> row = store_.get(inode_key(in_slot(slot, ino)));
    expect(row.has_value(), "a snapshot has lost a file");
    row->inode.ino = ino;
    row->inode.parent = inode.parent;
    row->inode.version -= Version{snapshot.row.id} << kSnapshotIdShift;
    row->inode.access_version -= Version{snapshot.row.id} << kSnapshotIdShift;
    expect(row->inode == inode, "a snapshot shows a file as it was at another time");
    const auto xattrs = store_.get(xattrs_key(in_slot(slot, ino)));
    expect(xattrs.has_value() == then.xattrs.contains(ino) &&
               (!xattrs || xattrs->bytes == then.xattrs.at(ino)),
           "a snapshot has the wrong extended attributes");
    store_.scan(name_key(in_slot(slot, ino), ""), {},
                [&, ino = ino](std::string_view key, std::string_view value) {
                  return shown.names
                      .emplace(std::pair(ino, rest_of(key)), live_of(decode<NameRow>(value)->ino))
                      .second;
                });
  }
  expect(shown.names == then.names, "a snapshot lists the wrong names");
  for (const auto& [ino, inode] : live_.inodes) {
    expect(then.inodes.contains(ino) || !store_.get(inode_key(in_slot(slot, ino))),
           "a snapshot shows a later file");
  }
}

void SnapshotJudge::check_difference(const Taken& earlier, const Taken& later) const {
  auto difference = Difference::of(store_, in_slot(later.row.slot, Ino::root), earlier.row.mark());
  if (!difference) return;
  std::set<Ino> changed;
  while (!difference->is_done()) {
    if (const auto row = difference->next())
      expect(changed.insert(live_of(row->inode.ino)).second, "a difference has an inode twice");
  }
  const Picture &before = earlier.picture, &after = later.picture;
  for (const auto& [ino, inode] : after.inodes) {
    expect(changed.contains(ino) || (before.inodes.contains(ino) && before.inodes.at(ino) == inode),
           "a difference lacks a changed inode");
  }
  const auto is_touched = [&](Ino ino) {
    return changed.contains(ino) || !after.inodes.contains(ino);
  };
  const auto untouched = [&](Picture picture) {
    std::erase_if(picture.names, [&](const auto& one) { return is_touched(one.first.first); });
    std::erase_if(picture.xattrs, [&](const auto& one) { return is_touched(one.first); });
    return std::pair(picture.names, picture.xattrs);
  };
  expect(untouched(before) == untouched(after), "a difference lacks a name or extended attributes");
  count("differences of snapshots");
}

void SnapshotJudge::check_the_end() const {
  for (const auto& [name, snapshot] : snapshots_) {
    if (snapshot.is_deleted) continue;
    expect(snapshot.row.is_published, "a snapshot never got its name");
    check(snapshot);
    for (const auto& [other_name, other] : snapshots_) check_difference(other, snapshot);
  }
  for (Fsck fsck(store_); !fsck.done();) {
    for (const std::string& problem : fsck.next().problems) fail_with("fsck: " + problem);
  }
}

}  // namespace ahead::sim

#include "server/sequencer/state/folder_sums.h"

#include <absl/container/flat_hash_set.h>
#include <dirent.h>

#include "server/sequencer/state/state_cache.h"

namespace ahead::server {
namespace {

constexpr size_t kMostOwners = 16, kMostRequests = 16 * 1024, kNamesPerTick = 2048;

bool may_have_sum(const InodeRow& folder) {
  return folder.inode.is_folder() && folder.inode.links > 0 && !folder.is_ghost &&
         !in_snapshot(folder.inode.ino) && folder.inode.size <= kMaxNamesInSummedFolder;
}

bool is_summed(const InodeRow& file) { return file.inode.links <= kMaxLinksOfSummedFile; }

bool is_live(StateCache& state, StreamId stream) {
  return stream != StreamId{} && state.find(stream_key(stream));
}

bool has_same_homes(const InodeRow& one, const InodeRow& other) {
  return std::ranges::equal(one.homes, other.homes, [](const Home& a, const Home& b) {
    return a.folder == b.folder && a.names == b.names;
  });
}

void drop(StateCache& state, Ino folder) {
  if (state.find(folder_sum_key(folder))) state.change(folder_sum_key(folder)).reset();
}

// `names` is negative to take the file out. False if the row has no room for it.
bool add(StateCache& state, FolderSumRow& sum, const InodeRow& file, int64_t names) {
  sum.versions += file.inode.version * names;
  if (file.private_to == StreamId{}) return true;
  const auto owner = std::ranges::find(sum.owners, file.private_to, &FolderSumRow::Owner::stream);
  if (owner != sum.owners.end()) {
    if ((owner->names += names) <= 0) sum.owners.erase(owner);
  } else if (names > 0 && is_live(state, file.private_to)) {
    std::erase_if(sum.owners, [&](const auto& other) { return !is_live(state, other.stream); });
    sum.owners.push_back({file.private_to, names});
  }
  return sum.owners.size() <= kMostOwners;
}

void add_to_homes(StateCache& state, const InodeRow& file, int sign) {
  for (const Home& home : file.homes) {
    if (home.names == 0 || !state.find(folder_sum_key(home.folder))) continue;
    std::optional<FolderSumRow>& sum = state.change(folder_sum_key(home.folder));
    if (!add(state, *sum, file, sign * int64_t{home.names})) sum.reset();
  }
}

// The directories that already had it with too many links have no sums.
void drop_homes(StateCache& state, const InodeRow* before, const InodeRow& after) {
  absl::flat_hash_set<Ino> dropped;
  if (before && !is_summed(*before)) {
    if (has_same_homes(*before, after)) return;
    for (const Home& home : before->homes) dropped.insert(home.folder);
  }
  for (const Home& home : after.homes) {
    if (!dropped.contains(home.folder)) drop(state, home.folder);
  }
}

}  // namespace

void update_folder_sums(StateCache& state, std::span<const InodeChange> changes) {
  const ShareRow* const share = state.find(share_key());
  if (!share || share->cluster_version() < kFolderStampsVersion) return;
  for (const auto& [before, after] : changes) {
    if (!before && after && may_have_sum(*after))
      state.change(folder_sum_key(after->inode.ino)).emplace();
    if (before && may_have_sum(*before) && (!after || !may_have_sum(*after)))
      drop(state, before->inode.ino);
  }
  for (const auto& [before, after] : changes) {
    const InodeRow* const either = after ? after : before;
    if (!either || either->inode.is_folder() || in_snapshot(either->inode.ino)) continue;
    if (before && after && before->inode.version == after->inode.version &&
        before->private_to == after->private_to && has_same_homes(*before, *after))
      continue;
    if (before && is_summed(*before)) add_to_homes(state, *before, -1);
    if (after)
      is_summed(*after) ? add_to_homes(state, *after, 1) : drop_homes(state, before, *after);
  }
}

void FolderCounter::request(Ino folder) {
  if (requested_.size() < kMostRequests) requested_.insert(folder);
}

void FolderCounter::count_some() {
  if (requested_.empty()) return;
  if (state_.find(share_key())->cluster_version() < kFolderStampsVersion) return requested_.clear();
  for (size_t names = 0; names < kNamesPerTick && !requested_.empty();)
    names += 1 + count(requested_.extract(requested_.begin()).value());
  state_.keep();
}

size_t FolderCounter::count(Ino folder) {
  state_.take_seen();
  const InodeRow* const row = state_.find(folder);
  // The names are read from the store, so it must have the directory's last change.
  if (!row || !may_have_sum(*row) || state_.take_seen() > state_.last_committed() ||
      state_.find(folder_sum_key(folder)))
    return 0;
  std::vector<NameRow> names;
  const State& store = state_.store();
  store.scan(name_key(folder, ""), {}, [&](auto, std::string_view value) {
    names.push_back(store.parse<NameRow>(value).value_or(NameRow{}));
    return true;
  });
  if (names.size() != row->inode.size) return names.size();
  FolderSumRow sum;
  for (const NameRow& name : names) {
    if (name.type == DT_DIR) continue;
    const InodeRow* const file = state_.find(name.ino);
    if (!file || !is_summed(*file) || !add(state_, sum, *file, 1)) return names.size();
  }
  state_.change(folder_sum_key(folder)) = std::move(sum);
  return names.size();
}

}  // namespace ahead::server

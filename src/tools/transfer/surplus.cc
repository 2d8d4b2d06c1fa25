#include "tools/transfer/surplus.h"

#include <algorithm>

#include "base/log.h"

namespace ahead::tools {
namespace {

// A file system that is not mounted looks like an empty folder. So does a cleaned `tmp`, which
// should not stop a nightly mirror.
constexpr uint64_t kLargeFolderEntries = 100;

}  // namespace

Surplus::Surplus(Tree& copy, const TreeEntry& top, const Exclusions& excluded)
    : copy_(copy), top_(top.path), excluded_(excluded), parts_{{top.device, {top.path}}} {}

bool Surplus::is_protected(const TreeEntry& entry, const TreeEntry& folder) const {
  const bool is_mount_point = entry.inode.is_folder() && entry.device != folder.device;
  return is_mount_point || is_filers_snapshots(entry) || excluded_.cover(entry, top_);
}

Status Surplus::compare(const TreeEntry& folder, const TreeEntries& wanted,
                        const TreeEntries& present) {
  std::map<std::string_view, const TreeEntry*> sources;
  for (const TreeEntry& source : wanted) sources[source.name()] = &source;
  Part& part = parts_.try_emplace(folder.device, Part{folder.path}).first->second;
  uint64_t surplus = 0;
  for (const TreeEntry& entry : present) {
    const TreeEntry* const source = sources[entry.name()];
    if (source && (source->inode.is_folder() || !entry.inode.is_folder())) {
      part.entries += !is_protected(entry, folder);
      continue;
    }
    const Result<uint64_t> added = add_branch(folder, entry);
    AHEAD_TRY(added);
    for (uint64_t* count : {&surplus, &part.entries, &part.surplus, &entries_}) *count += *added;
  }
  if (surplus >= kLargeFolderEntries && std::ranges::all_of(wanted, is_filers_snapshots))
    emptied_folder_ = folder.path;
  return {};
}

Result<uint64_t> Surplus::add_branch(const TreeEntry& folder, const TreeEntry& extra) {
  Branch branch = {{.entry = folder, .stays = true}, {extra, 0, is_protected(extra, folder)}};
  for (size_t next = 1; next < branch.size();) {
    TreeEntries folders;
    std::vector<size_t> indices;
    for (; next < branch.size() && folders.size() < kTransferFoldersAtOnce; next++) {
      if (branch[next].stays || !branch[next].entry.inode.is_folder()) continue;
      folders.push_back(branch[next].entry);
      indices.push_back(next);
    }
    const auto listings = copy_.list(folders);
    for (size_t i = 0; i < folders.size(); i++) {
      AHEAD_TRY(listings[i]);
      for (const TreeEntry& entry : *listings[i])
        branch.push_back({entry, indices[i], is_protected(entry, folders[i])});
    }
  }
  for (size_t i = branch.size() - 1; i > 0; i--) branch[branch[i].folder].stays |= branch[i].stays;
  const uint64_t going = std::ranges::count(branch, false, &Node::stays);
  branches_[extra.path] = std::move(branch);
  return going;
}

Status Surplus::check_amount(std::optional<uint64_t> allowed) const {
  const auto refusal = [this](const std::string& why) {
    return Error{ECANCELED,
                 concat("nothing was changed, since ", why, ". --dry-run --max-delete ", entries_,
                        " lists what would go, and without --dry-run deletes it")};
  };
  if (allowed) {
    if (entries_ <= *allowed) return {};
    return refusal(concat("it would delete ", entries_, " entries, and may delete ", *allowed));
  }
  for (const auto& [device, part] : parts_) {
    if (part.surplus <= part.entries / 2) continue;
    return refusal(concat("the source lacks ", part.surplus, " of the ", part.entries,
                          " entries of ", part.top, ", as if it were wrong or not mounted"));
  }
  if (emptied_folder_.empty()) return {};
  return refusal("the source of " + emptied_folder_ + " is empty, as if it were not mounted");
}

bool Surplus::goes_whole(const std::string& path) const {
  const auto found = branches_.find(path);
  return found != branches_.end() && !found->second[1].stays;
}

bool Surplus::stays(const std::string& path) const {
  const auto found = branches_.find(path);
  return found != branches_.end() && std::ranges::all_of(found->second, &Node::stays);
}

Status Surplus::remove(const std::string& path, const Remove& remove_one) {
  auto taken = branches_.extract(path);
  if (!taken) return {};
  Branch& branch = taken.mapped();
  for (size_t i = branch.size() - 1; i > 0; i--) {
    if (!branch[i].stays) AHEAD_TRY(remove_one(branch[branch[i].folder].entry, branch[i].entry));
  }
  branch.resize(2);
  if (branch[1].stays) branches_.insert(std::move(taken));
  return {};
}

}  // namespace ahead::tools

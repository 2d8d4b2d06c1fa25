#include "tools/transfer/surplus.h"

#include <algorithm>

#include "base/log.h"
#include "tools/transfer/staging.h"
#include "wire/local/mount_table.h"

namespace ahead::tools {
namespace {

// A file system that is not mounted looks like an empty folder. So does a cleaned `tmp`, which
// should not stop a nightly mirror, but that has changed since its files were copied. So has a
// mount point that is made at each boot, which is why a large loss is doubted in any case.
bool looks_unmounted(const TreeEntry& source, const TreeEntries& wanted, const TreeEntries& present,
                     uint64_t surplus) {
  constexpr uint64_t kLargeFolderEntries = 100;
  if (surplus == 0 || !std::ranges::all_of(wanted, is_filers_snapshots)) return false;
  const auto is_newer = [&](const TreeEntry& copy) {
    return copy.inode.ctime > source.inode.ctime;
  };
  return surplus >= kLargeFolderEntries || std::ranges::all_of(present, is_newer);
}

}  // namespace

Surplus::Surplus(const TreeEntry& source, Tree& copy, const TreeEntry& top,
                 const Exclusions& excluded, std::set<std::string> mount_points)
    : source_(source.inode),
      copy_(copy),
      top_(top.path),
      excluded_(excluded),
      mount_points_(std::move(mount_points)),
      parts_{{top.device, {top.path}}} {}

bool Surplus::is_protected(const TreeEntry& entry, const TreeEntry& folder) const {
  const bool is_mount_point = mount_points_.contains(entry.path) ||
                              (entry.inode.is_folder() && entry.device != folder.device);
  // A second mount of the share hides that the source lies in the copy. A colleague may have added
  // a name to it since the run began.
  const bool is_source = entry.inode.is_folder() && entry.inode.ino == source_.ino &&
                         entry.inode.ctime >= source_.ctime;
  return is_mount_point || is_source || is_filers_snapshots(entry) || excluded_.cover(entry, top_);
}

Status Surplus::compare(const TreeEntry& original, const TreeEntry& folder,
                        const TreeEntries& wanted, const TreeEntries& present) {
  std::map<std::string_view, const TreeEntry*> sources;
  for (const TreeEntry& source : wanted) sources[source.name()] = &source;
  Part& part = parts_.try_emplace(folder.device, Part{folder.path}).first->second;
  std::set<std::string, std::less<>> resumed;  // staged folders, which are to replace files
  for (const TreeEntry& entry : present) {
    const TreeEntry* const source = sources[entry.name()];
    if (source && source->inode.is_folder() && !entry.inode.is_folder())
      resumed.insert(staging_name_of_folder(*source));
  }
  uint64_t surplus = 0;
  for (const TreeEntry& entry : present) {
    const TreeEntry* const source = sources[entry.name()];
    AHEAD_TRY(entry.reached);
    if (!source && (entry.inode.is_folder() ? resumed.contains(entry.name()) : is_staged(entry)))
      continue;
    if (source && (source->inode.is_folder() || !entry.inode.is_folder())) {
      part.entries += !is_protected(entry, folder);
      continue;
    }
    const Result<uint64_t> added = add_branch(folder, entry);
    AHEAD_TRY(added);
    for (uint64_t* count : {&surplus, &part.entries, &part.surplus, &entries_}) *count += *added;
  }
  if (looks_unmounted(original, wanted, present, surplus)) emptied_folder_ = folder.path;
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
      for (const TreeEntry& entry : *listings[i]) {
        AHEAD_TRY(entry.reached);
        branch.push_back({entry, indices[i], is_protected(entry, folders[i])});
      }
    }
  }
  for (size_t i = branch.size() - 1; i > 0; i--) branch[branch[i].folder].stays |= branch[i].stays;
  const uint64_t going = std::ranges::count(branch, false, &Node::stays);
  branches_[extra.path] = std::move(branch);
  return going;
}

bool Surplus::is_spared(const std::string& path) const {
  return !spared_.empty() && (is_within(path, spared_) || is_within(spared_, path));
}

void Surplus::spare(const std::string& folder) {
  spared_ = folder;
  for (auto& [path, branch] : branches_) {
    for (Node& node : branch) {
      if (!is_spared(node.entry.path) || std::exchange(node.stays, true)) continue;
      Part& part = parts_.at(branch[0].entry.device);
      for (uint64_t* count : {&part.entries, &part.surplus, &entries_}) --*count;
    }
  }
}

Status Surplus::check_amount(std::optional<uint64_t> allowed,
                             const std::set<std::string>& unmounted) const {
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
  if (!emptied_folder_.empty())
    return refusal("the source of " + emptied_folder_ + " is empty, as if it were not mounted");
  for (const std::string& point : unmounted) {
    const auto goes_from_it = [&](const Node& node) {
      return !node.stays && is_within(node.entry.path, point);
    };
    for (const auto& [path, branch] : branches_) {
      if (std::ranges::any_of(branch, goes_from_it))
        return refusal("the source of " + point + " was mounted at the last run, and is not now");
    }
  }
  return {};
}

Status Surplus::look_again() {
  std::map<std::string, std::set<Node*>> unseen;
  for (auto& [path, branch] : branches_) {
    for (const Node& node : branch) {
      if (!node.stays) unseen[branch[node.folder].entry.path].insert(&branch[node.folder]);
    }
  }
  TreeEntries next;
  const auto see = [&](const TreeEntry& now) {
    if (!now.inode.is_folder()) return;
    const auto known = unseen.find(now.path);
    if (known != unseen.end() && (*known->second.begin())->entry.inode.ino == now.inode.ino) {
      for (Node* node : known->second) node->entry.inode = now.inode;
      unseen.erase(known);
    }
    const std::string inside = now.path_of("");
    const auto below = unseen.lower_bound(inside);
    if (below != unseen.end() && below->first.starts_with(inside)) next.push_back(now);
  };
  const Result<TreeEntry> top = copy_.top();
  AHEAD_TRY(top);
  for (see(*top); !next.empty();) {
    const TreeEntries group(next.end() - std::min(next.size(), kTransferFoldersAtOnce), next.end());
    next.resize(next.size() - group.size());
    for (const Result<TreeEntries>& listing : copy_.list(group)) {
      AHEAD_TRY(listing);
      std::ranges::for_each(*listing, see);
    }
  }
  if (unseen.empty()) return {};
  return Error{ESTALE,
               unseen.begin()->first + " was moved or removed meanwhile, so nothing was deleted"};
}

bool Surplus::goes_whole(const std::string& path) const {
  const auto found = branches_.find(path);
  return found != branches_.end() && !found->second[1].stays;
}

bool Surplus::stays(const std::string& path) const {
  const auto found = branches_.find(path);
  if (found == branches_.end()) return is_spared(path);
  return std::ranges::all_of(found->second, &Node::stays);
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

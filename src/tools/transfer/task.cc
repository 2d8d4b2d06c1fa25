#include "tools/transfer/task.h"

#include "tools/transfer/staging.h"

#include "tools/transfer/source_mounts.h"

namespace ahead::tools {

Status list_both(Tree& from, Tree& to, const std::vector<Pair>& group, const VisitBoth& visit) {
  TreeEntries sources, copies;
  for (const Pair& folder : group) {
    sources.push_back(folder.source);
    if (!folder.is_new) copies.push_back(folder.copy);
  }
  auto wanted = from.list(sources), present = to.list(copies);
  // What an interrupted run in the other direction has left is no file of the user's.
  const auto is_half_made = [](const TreeEntry& one) {
    return is_staged(one) && is_unfinished(one.inode);
  };
  for (Result<TreeEntries>& listing : wanted) {
    if (listing) std::erase_if(*listing, is_half_made);
  }
  const Result<TreeEntries> nothing = TreeEntries{};
  for (size_t i = 0, listed = 0; i < group.size(); i++)
    AHEAD_TRY(visit(group[i], wanted[i], group[i].is_new ? nothing : present[listed++]));
  return {};
}

std::map<std::string_view, const TreeEntry*> by_name(const TreeEntries& entries) {
  std::map<std::string_view, const TreeEntry*> named;
  for (const TreeEntry& entry : entries) named[entry.name()] = &entry;
  return named;
}

Result<Amount> measure(Task& task) {
  std::deque<Pair> folders = {{task.tops.source, task.tops.copy, !task.options.mirror}};
  const auto visit = [&](const Pair& folder, const Result<TreeEntries>& wanted,
                         const Result<TreeEntries>& present) -> Status {
    task.has_unlisted_folders |= !wanted || !present;
    if (!wanted || !present) return {};
    auto copies = by_name(*present);
    for (const TreeEntry& entry : *wanted) {
      if (task.is_excluded(entry) || task.is_snapshots(entry)) continue;
      task.progress.advance({1, bytes_in(entry.inode)});
      if (!entry.inode.is_folder()) continue;
      const TreeEntry* copy = copies[entry.name()];
      if (copy && !copy->inode.is_folder()) {
        const auto staged = copies.find(staging_name_of_folder(entry));
        if (staged != copies.end()) copy = staged->second;
      }
      folders.push_back(copy && copy->inode.is_folder() ? Pair{entry, *copy}
                                                        : Pair{entry, {}, true});
    }
    if (present->empty()) return {};
    return task.progress.absorb(
        task.surplus.compare(folder.source, folder.copy, *wanted, *present));
  };
  task.progress.begin("counting", {});
  while (!folders.empty()) AHEAD_TRY(list_both(task.from, task.to, take_group(folders), visit));
  return task.progress.end();
}

Status check_surplus(Task& task) {
  const auto mounts = SourceMounts::find(task.tops.source.path, task.tops.copy.path);
  AHEAD_TRY(mounts);
  task.surplus.spare(mounts->folder());
  if (task.options.verify_only) return {};
  AHEAD_TRY(task.surplus.check_amount(task.options.max_delete, mounts->missing()));
  // What could not be counted may be the copy of a missing one.
  if (task.options.dry_run || (task.has_unlisted_folders && !mounts->missing().empty())) return {};
  if (const Status noted = mounts->remember(); !noted)
    task.progress.warn("The next run cannot tell if a mount is missing: " + noted.error().message);
  return {};
}

}  // namespace ahead::tools

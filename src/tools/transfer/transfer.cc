#include "tools/transfer/transfer.h"

#include <algorithm>
#include <deque>
#include <iostream>
#include <map>
#include <set>

#include "base/log.h"
#include "base/units.h"
#include "fs/content/chunk.h"
#include "tools/transfer/copy_rights.h"
#include "tools/transfer/staging.h"
#include "tools/transfer/surplus.h"
#include "wire/local/mount_table.h"

namespace ahead::tools {
namespace {

bool is_device(const Inode& inode) { return S_ISCHR(inode.mode) || S_ISBLK(inode.mode); }
uint64_t bytes_in(const Inode& inode) { return inode.is_file() ? inode.size : 0; }

template <class T>
std::vector<T> take_group(std::deque<T>& queue) {
  const auto end = queue.begin() + std::min(queue.size(), kTransferFoldersAtOnce);
  std::vector<T> group(queue.begin(), end);
  queue.erase(queue.begin(), end);
  return group;
}

Xattrs those_in(const Xattrs& wanted, Xattrs old) {
  std::erase_if(old, [&](const Xattr& one) {
    return std::ranges::count(wanted, one.name, &Xattr::name) == 0;
  });
  return old;
}

// What only `old` has is kept. Also says whether one of its values has been replaced.
std::pair<Xattrs, bool> lay_over(const Xattrs& wanted, Xattrs old) {
  bool replaces = false;
  for (const Xattr& one : wanted) {
    const auto found = std::ranges::find(old, one.name, &Xattr::name);
    if (found == old.end()) {
      old.push_back(one);
    } else {
      replaces |= std::exchange(found->value, one.value) != one.value;
    }
  }
  return {std::move(old), replaces};
}

struct Pair {
  TreeEntry source;
  TreeEntry copy;
  bool is_new = false;  // the copy was not there before
};

// A name that is being given its copy.
struct Making : Pair {
  TreeEntry folder;              // that holds it
  std::optional<TreeEntry> old;  // what has the name until the copy is whole
};

// A hard link cannot leave its volume or disk, so a source has one copy on each.
using LinkKey = std::tuple<dev_t, Ino, dev_t>;
LinkKey link_key(const TreeEntry& source, const TreeEntry& folder) {
  return {source.device, source.inode.ino, folder.device};
}

// Gives `visit` each pair of folders, with the listings of its source and of its copy.
Status list_both(Tree& from, Tree& to, const std::vector<Pair>& group, const auto& visit) {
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

// What the walks of one transfer share.
struct Task {
  bool is_snapshots(const TreeEntry& source) const {
    return options.leaves_out_snapshots && is_filers_snapshots(source);
  }
  bool is_excluded(const TreeEntry& source) const {
    return options.excluded.cover(source, tops.source.path);
  }

  Tree& from;
  Tree& to;
  const TransferOptions& options;
  const Pair tops;
  Surplus surplus;
  Progress progress;
};

// Also finds a mirror's surplus. It leaves errors to the pass that follows, if that will meet them.
Result<Amount> measure(Task& task) {
  std::deque<Pair> folders = {{task.tops.source, task.tops.copy, !task.options.mirror}};
  const auto visit = [&](const Pair& folder, const Result<TreeEntries>& wanted,
                         const Result<TreeEntries>& present) -> Status {
    if (!wanted || !present) return {};
    auto copies = by_name(*present);
    for (const TreeEntry& entry : *wanted) {
      if (task.is_excluded(entry) || task.is_snapshots(entry)) continue;
      task.progress.advance({1, bytes_in(entry.inode)});
      if (!entry.inode.is_folder()) continue;
      const TreeEntry* const copy = copies[entry.name()];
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

// Goes through both trees once, breadth first, and mends or reports each difference.
class Pass {
 public:
  Pass(Task& task, TransferOptions options) : task_(task), options_(std::move(options)) {}

  Result<TransferReport> run() {
    const Result<TreeEntry> source = from_.top(), copy = to_.top();
    AHEAD_TRY(source);
    AHEAD_TRY(copy);
    // A folder that was there before keeps its own owner and mode: it may be a project's wall.
    folders_.push_back({*source, *copy});
    if (is_unfinished(copy->inode)) unfinished_folders_.push_back(folders_.back());
    while (!folders_.empty()) AHEAD_TRY(visit_folders(take_group(folders_)));
    AHEAD_TRY(delete_surplus());
    AHEAD_TRY(make_read_only_again());
    // Last, and deepest first: filling a folder changes its time, and its mode may forbid it.
    for (auto folder = unfinished_folders_.rbegin(); folder != unfinished_folders_.rend();
         ++folder) {
      AHEAD_TRY(progress_.absorb(match_attributes(*folder)));
    }
    AHEAD_TRY(to_.save());
    return report_;
  }

 private:
  // A file whose name a folder has in the copy.
  struct Blocked {
    TreeEntry source;
    TreeEntry folder;  // that is to hold its copy
  };

  Status visit_folders(const std::vector<Pair>& group) {
    AHEAD_TRY(list_both(from_, to_, group, [this](const Pair& folder, const auto&... listed) {
      return progress_.absorb(this->visit_folder(folder.copy, listed...));
    }));
    return fill_files();
  }

  Status fill_files() {
    uint64_t bytes = 0;
    for (Making& file : std::exchange(unfilled_, {})) {
      if (const Status filled = fill(file); !filled) {
        AHEAD_TRY(progress_.absorb(filled));
        first_links_.erase(link_key(file.source, file.folder));
        if (file.old) AHEAD_TRY(progress_.absorb(to_.remove(file.folder, file.copy)));
        continue;
      }
      bytes += bytes_in(file.source.inode);
      filled_.push_back(std::move(file));
      // Until then, the older copies take room too.
      if (bytes < kTransferWindowBytes) continue;
      bytes = 0;
      AHEAD_TRY(finish_files());
    }
    AHEAD_TRY(finish_files());
    for (const Making& name : std::exchange(unlinked_, {})) AHEAD_TRY(progress_.absorb(link(name)));
    return {};
  }

  // A file replaces its older copy, and stops looking unfinished, only once its bytes are safe.
  Status finish_files() {
    if (!filled_.empty()) AHEAD_TRY(to_.barrier());
    for (Making& file : std::exchange(filled_, {})) AHEAD_TRY(progress_.absorb(finish(file)));
    return {};
  }

  Status finish(Making& file) {
    if (file.old) {
      AHEAD_TRY(to_.rename(file.folder, file.copy, *file.old));
      file.copy.path = file.old->path;
      note_first_link(file, file.folder);
    }
    return match_attributes(file, true);
  }

  // A further name of a file that has been copied, unless that has failed.
  Status link(const Making& name) {
    const auto first = first_links_.find(link_key(name.source, name.folder));
    if (first == first_links_.end()) return {};
    if (!name.old) return to_.link(name.folder, name.source.name(), first->second);
    TreeEntry staged = first->second;
    staged.path = name.folder.path_of(new_staging_name(name.source));
    AHEAD_TRY(to_.link(name.folder, staged.name(), first->second));
    return to_.rename(name.folder, staged, *name.old);
  }

  void note_first_link(const Pair& file, const TreeEntry& folder) {
    if (file.source.inode.links > 1) first_links_[link_key(file.source, folder)] = file.copy;
  }

  Status visit_folder(const TreeEntry& folder, const Result<TreeEntries>& wanted,
                      const Result<TreeEntries>& present) {
    AHEAD_TRY(wanted);
    AHEAD_TRY(present);
    auto copies = by_name(*present);
    if (!options_.verify_only && std::ranges::any_of(*present, is_staged))
      take_leftovers(*wanted, copies);
    for (const TreeEntry& source : *wanted) {
      const auto copy = copies.extract(source.name());
      if (!task_.is_excluded(source))
        AHEAD_TRY(progress_.absorb(visit(source, folder, copy ? copy.mapped() : nullptr)));
    }
    for (const auto& [name, leftover] : std::exchange(leftovers_, {}))
      AHEAD_TRY(progress_.absorb(to_.remove(folder, *leftover)));
    for (const auto& [name, extra] : copies) AHEAD_TRY(progress_.absorb(visit_extra(*extra)));
    return {};
  }

  // Any other may be that of a colleague's import into the same folder.
  void take_leftovers(const TreeEntries& wanted,
                      std::map<std::string_view, const TreeEntry*>& copies) {
    const auto sources = by_name(wanted);
    std::set<std::string, std::less<>> own_names;
    for (const TreeEntry& source : wanted) own_names.insert(stem_for_name(source));
    for (const auto& [name, copy] : copies) {
      if (is_staged(*copy) && !sources.contains(name) &&
          (options_.mirror || own_names.contains(name_stem_of(name))))
        leftovers_.emplace(name, copy);
    }
    for (const auto& [name, copy] : leftovers_) copies.erase(name);
  }

  Status visit_extra(const TreeEntry& copy) {
    if (!options_.mirror || task_.surplus.stays(copy.path) ||
        task_.options.excluded.cover(copy, task_.tops.copy.path))
      return {};
    if (options_.verify_only) return Error{EEXIST, copy.path + ": it has no source"};
    extras_.push_back(copy.path);
    return {};
  }

  // What the source seems to have lost may have been renamed. So this comes once everything else is
  // saved, and not at all if something could not be copied.
  Status delete_surplus() {
    if (extras_.empty()) return {};
    if (progress_.problems() > 0) {
      progress_.warn("Nothing is deleted until all of the source can be copied.");
      return {};
    }
    AHEAD_TRY(to_.save());
    if (const Status found = task_.surplus.look_again(); !found) return progress_.absorb(found);
    progress_.begin("deleting", {task_.surplus.entries()});
    const auto remove = [this](const TreeEntry& folder, const TreeEntry& entry) -> Status {
      announce("delete", entry);
      report_.deleted++;
      progress_.advance({1});
      AHEAD_TRY(make_writable(folder));
      read_only_folders_.erase(entry.path);
      return to_.remove(folder, entry);
    };
    for (const std::string& path : extras_)
      AHEAD_TRY(progress_.absorb(task_.surplus.remove(path, remove)));
    progress_.begin("copying", {});
    for (const auto& [source, folder] : blocked_)
      AHEAD_TRY(progress_.absorb(visit(source, folder, nullptr)));
    return fill_files();
  }

  void announce(std::string_view change, const TreeEntry& copy) const {
    if (!options_.dry_run) return;
    // As `ls` shows them, so that no name passes for a further line.
    std::string path = copy.path;
    std::ranges::replace_if(
        path, [](unsigned char c) { return std::iscntrl(c); }, '?');
    std::cout << change << ' ' << path << (copy.inode.is_folder() ? "/\n" : "\n");
  }

  // Released libraries often lie in folders that not even their owner may write to.
  Status make_writable(const TreeEntry& folder) {
    Inode opened = folder.inode;
    opened.mode |= S_IWUSR;
    if (opened.mode == folder.inode.mode || user_.is_root() || !user_.owns(opened) ||
        !options_.overwrite || !read_only_folders_.emplace(folder.path, folder).second)
      return {};
    return to_.set_attributes(folder, opened);
  }

  Status make_read_only_again() {
    for (auto& [path, folder] : read_only_folders_) {
      const Inode before = folder.inode;
      folder.inode.mode |= S_IWUSR;
      AHEAD_TRY(progress_.absorb(to_.set_attributes(folder, before)));
    }
    return {};
  }

  Status visit(const TreeEntry& source, const TreeEntry& folder, const TreeEntry* present) {
    if (is_device(source.inode) || task_.is_snapshots(source)) {
      leave_out(is_device(source.inode) ? "devices" : "a filer's snapshots", source);
      return {};
    }
    AHEAD_TRY(source.reached);
    if (present) AHEAD_TRY(present->reached);
    if (present && present->inode.is_folder() && !source.inode.is_folder() &&
        !options_.verify_only && task_.surplus.goes_whole(present->path)) {
      extras_.push_back(present->path);
      blocked_.push_back({source, folder});
      return {};
    }
    const auto linked = first_links_.find(link_key(source, folder));
    const TreeEntry* first_link = linked == first_links_.end() ? nullptr : &linked->second;
    Making file = {{source}, folder};
    if (present) {
      const bool is_anothers = linked_copies_.contains({present->device, present->inode.ino});
      const Result<bool> fits = first_link    ? present->inode.ino == first_link->inode.ino
                                : is_anothers ? false
                                              : is_start_of(*present, source);
      AHEAD_TRY(fits);
      if (!*fits) {
        AHEAD_TRY(may_replace(*present, source));
        file.old = *std::exchange(present, nullptr);
      }
    } else if (options_.verify_only) {
      return Error{ENOENT, source.path + ": it has no copy"};
    }
    file.is_new = !present;
    if (file.is_new) {
      announce(file.old ? "replace" : "add", {folder.path_of(source.name()), source.inode});
      AHEAD_TRY(make_writable(folder));
    }
    if (first_link) {
      progress_.advance({1, bytes_in(source.inode)});
      if (file.is_new) unlinked_.push_back(std::move(file));
      return {};
    }
    AHEAD_TRY(assign(file.copy, present ? *present : begin_copy(file)));
    if (!source.inode.is_folder()) return visit_file(std::move(file));
    progress_.advance({1});
    if (!file.is_new && !options_.verify_only)
      AHEAD_TRY(rights_.close_before_filling(source, file.copy));
    folders_.push_back(file);
    unfinished_folders_.push_back(file);
    return {};
  }

  Status visit_file(Making file) {
    const Inode& source = file.source.inode;
    Inode& copy = file.copy.inode;
    if (copy.links > 1) linked_copies_.emplace(file.copy.device, copy.ino);
    copy.links = std::max(copy.links, source.links);  // for what its changes will cost
    if (source.links > 1 &&
        linked_sources_.try_emplace({file.source.device, source.ino}, file.folder.device)
                .first->second != file.folder.device)
      leave_out("hard links between its volumes or disks", file.source);
    note_first_link(file, file.folder);
    if (options_.verify_only || (!file.is_new && !is_unfinished(copy))) {
      progress_.advance({1, bytes_in(source)});
      return match_attributes(file);
    }
    if (!options_.dry_run && source.is_file()) from_.expect(file.source, copy.size);
    unfilled_.push_back(std::move(file));
    return {};
  }

  Result<TreeEntry> begin_copy(const Making& file) {
    const auto& [source, folder] = std::tie(file.source, file.folder);
    if (!file.old || source.inode.is_folder()) {
      if (file.old) AHEAD_TRY(to_.remove(folder, *file.old));
      return create_like(source, folder, source.name());
    }
    const std::string stem = stem_for_version(source);
    if (const auto leftover = leftovers_.lower_bound(stem);
        leftover != leftovers_.end() && leftover->first.starts_with(stem)) {
      const TreeEntry& start = *leftovers_.extract(leftover).mapped();
      const bool is_ours = is_own_attempt(start, source) && start.inode.links == 1;
      const Result<bool> fits = is_ours ? is_start_of(start, source) : false;
      AHEAD_TRY(fits);
      if (*fits) return start;
      AHEAD_TRY(to_.remove(folder, start));
    }
    return create_like(source, folder, new_staging_name(source));
  }

  bool is_own_attempt(const TreeEntry& copy, const TreeEntry& source) const {
    return is_unfinished(copy.inode) && copy.inode.uid == user_.uid && source.inode.is_file() &&
           !is_unfinished(source.inode);
  }

  // An interrupted transfer leaves the start of a file. Any other shorter file merely differs.
  Result<bool> is_start_of(const TreeEntry& copy, const TreeEntry& source) {
    const Inode &part = copy.inode, &whole = source.inode;
    if ((part.mode ^ whole.mode) & S_IFMT) return false;
    if (!whole.is_file() && !whole.is_symlink()) return true;
    const bool may_grow = whole.is_file() && is_unfinished(part) && !options_.verify_only;
    if (may_grow ? part.size > whole.size : part.size != whole.size) return false;
    const Result<Hash> has = to_.root_of(copy, part.size), needs = from_.root_of(source, part.size);
    AHEAD_TRY(needs);
    if (!has && may_grow && is_own_attempt(copy, source))
      return false;  // the disk failed its writes
    AHEAD_TRY(has);
    return *has == *needs;
  }

  Status may_replace(const TreeEntry& copy, const TreeEntry& source) const {
    if (options_.verify_only) return Error{EIO, copy.path + ": it differs from its source"};
    if (copy.inode.is_folder()) return Error{EISDIR, copy.path + ": a folder is in the way"};
    if (options_.overwrite || is_own_attempt(copy, source)) return {};
    return Error{EEXIST, copy.path + ": it exists and differs; --overwrite would replace it"};
  }

  // Closed to others until it is complete.
  Result<TreeEntry> create_like(const TreeEntry& source, const TreeEntry& folder,
                                std::string_view name) {
    const Inode& model = source.inode;
    const Result<std::string> target = model.is_symlink() ? from_.target_of(source) : std::string();
    AHEAD_TRY(target);
    const uint32_t rights = model.is_symlink()  ? 0777
                            : model.is_folder() ? kUnfinishedFolder
                                                : kUnfinishedFile;
    return to_.create(folder, name, (model.mode & S_IFMT) | rights, *target);
  }

  Status fill(const Pair& file) {
    const uint64_t size = bytes_in(file.source.inode);
    uint64_t end = bytes_in(file.copy.inode);
    if (options_.dry_run || end == size) {
      report_.bytes_copied += size - end;
      progress_.advance({1, size});
      return {};
    }
    progress_.advance({0, end});
    AHEAD_TRY(from_.read(file.source, end, [&](uint64_t offset, std::string_view bytes) {
      progress_.advance({0, offset + bytes.size() - end});
      report_.bytes_copied += bytes.size();
      end = offset + bytes.size();
      return to_.write(file.copy, offset, bytes);
    }));
    if (end < size) AHEAD_TRY(to_.resize(file.copy, size));
    progress_.advance({1, size - end});
    return {};
  }

  static Result<Xattrs> xattrs_of(Tree& tree, const TreeEntry& entry) {
    return entry.inode.has_xattrs && !entry.inode.is_symlink() ? tree.xattrs_of(entry) : Xattrs{};
  }

  void leave_out(const std::string& what, const TreeEntry& source) {
    LeftOut& omitted = report_.left_out[what];
    if (omitted.entries++ == 0) omitted.first_path = source.path;
  }

  Status match_attributes(Pair pair, bool written = false) {
    const TreeEntry attained = rights_.attainable(pair.source, pair.copy);
    Status matched = match_attributes(pair, attained, written);
    if (rights_.is_refusal_of_lists(matched, pair.copy, attained))
      return match_attributes(pair, written);
    for (const std::string& what : attained.left_out) leave_out(what, pair.source);
    report_.owners_changed +=
        attained.inode.uid != pair.source.inode.uid || rights_.loses_group(pair.source);
    if (!options_.verify_only && !pair.source.narrowed.empty()) {
      report_.narrowed++;
      for (const std::string& loss : pair.source.narrowed)
        progress_.warn("Narrowed " + pair.source.path + ": " + loss);
    }
    return matched;
  }

  Status match_attributes(Pair& pair, const TreeEntry& attained, bool written) {
    const Inode &has = pair.copy.inode, &wanted = attained.inode;
    const Result<Xattrs> xattrs = xattrs_of(from_, pair.source), old = xattrs_of(to_, pair.copy);
    AHEAD_TRY(xattrs);
    AHEAD_TRY(old);
    const auto [merged, replaces_a_value] =
        lay_over(*xattrs, options_.mirror ? those_in(*xattrs, *old) : *old);
    const bool same_xattrs = encode(merged) == encode(*old);
    const bool same = same_xattrs && has.mode == wanted.mode && has.uid == wanted.uid &&
                      has.gid == wanted.gid && has.mtime == wanted.mtime &&
                      pair.copy.lists == attained.lists;
    if (options_.verify_only) {
      return same ? Status() : Error{EIO, pair.copy.path + ": its attributes differ"};
    }
    if (same && !pair.is_new && !written && !has.is_folder()) return {};
    if (!user_.owns(has)) return Error{EPERM, pair.copy.path + ": it belongs to another user"};
    if (!options_.overwrite && !pair.is_new && lets_more_people_in(pair.copy, attained)) {
      return Error{EEXIST, pair.copy.path +
                               ": it exists, and the source's owner or mode would let "
                               "more people in; --overwrite would change them"};
    }
    if (!options_.overwrite && replaces_a_value && !is_unfinished(has)) {
      return Error{
          EEXIST, pair.copy.path + ": an extended attribute differs; --overwrite would replace it"};
    }
    if (!same && !pair.is_new) announce("update", pair.copy);
    if (!same_xattrs) AHEAD_TRY(to_.set_xattrs(pair.copy, merged));
    return rights_.give_rights(pair.copy, attained);
  }

  Task& task_;
  Tree& from_ = task_.from;
  Tree& to_ = task_.to;
  const Identity user_ = to_.user();
  const TransferOptions options_;
  CopyRights rights_{to_, options_.overwrite};
  Progress& progress_ = task_.progress;
  TransferReport report_;
  std::deque<Pair> folders_;
  std::vector<Pair> unfinished_folders_;
  std::vector<Making> unfilled_, filled_, unlinked_;
  // What an interrupted run has staged in the folder that is being visited.
  std::map<std::string_view, const TreeEntry*> leftovers_;
  std::vector<std::string> extras_;  // paths that this pass, too, has found only in the copy
  std::vector<Blocked> blocked_;
  std::map<std::string, TreeEntry> read_only_folders_;  // as they were, by path
  std::map<LinkKey, TreeEntry> first_links_;
  std::map<std::pair<dev_t, Ino>, dev_t> linked_sources_;  // with where the first copy of each is
  std::set<std::pair<dev_t, Ino>> linked_copies_;          // each stands for one source only
};

}  // namespace

Result<TransferReport> transfer(Tree& from, Tree& to, const TransferOptions& options) {
  const Result<TreeEntry> source = from.top(), copy = to.top();
  AHEAD_TRY(source);
  AHEAD_TRY(copy);
  const auto mounts = list_mounts_of_type(kAnyMountType);
  AHEAD_TRY(mounts);
  std::set<std::string> points;
  for (const MountEntry& mount : *mounts) points.insert(mount.point);
  Task task{from,
            to,
            options,
            {*source, *copy},
            {*source, to, *copy, options.excluded, std::move(points)}};
  Progress& progress = task.progress;
  const Result<Amount> total = measure(task);
  AHEAD_TRY(total);
  if (!options.verify_only) AHEAD_TRY(task.surplus.check_amount(options.max_delete));
  const auto run = [&](const char* phase, const TransferOptions& how) -> Result<TransferReport> {
    progress.begin(phase, *total);
    Result<TransferReport> report = Pass(task, how).run();
    progress.end();
    if (!report || progress.problems() == 0) return report;
    return Error{EIO, concat(phase, " met ", format_count(progress.problems(), "problem"),
                             ", listed above")};
  };
  Result<TransferReport> report = TransferReport{};
  if (!options.verify_only) report = run(options.dry_run ? "comparing" : "copying", options);
  AHEAD_TRY(report);
  if (!options.dry_run)
    AHEAD_TRY(run("verifying", {.verify_only = true, .mirror = options.mirror}));
  report->total = *total;
  return report;
}

}  // namespace ahead::tools

#include "tools/transfer/transfer.h"

#include <algorithm>
#include <deque>
#include <iostream>
#include <map>
#include <set>

#include "base/log.h"
#include "base/units.h"
#include "fs/content/chunk.h"
#include "fs/snapshot.h"
#include "tools/transfer/copy_rights.h"
#include "tools/transfer/merged_xattrs.h"
#include "tools/transfer/source_walls.h"
#include "tools/transfer/staging.h"
#include "tools/transfer/task.h"
#include "wire/local/mount_table.h"

namespace ahead::tools {
namespace {

bool is_device(const Inode& inode) { return S_ISCHR(inode.mode) || S_ISBLK(inode.mode); }

// No listing shows that name.
bool is_kept_for_snapshots(const TreeEntry& source, const TreeEntry& folder) {
  std::error_code ignored;
  return source.name() == kSnapshotsFolder &&
         std::filesystem::is_directory(folder.path_of(source.name()), ignored);
}

// A name that is being given its copy.
struct Making : Pair {
  bool changes_kind() const { return old && old->inode.is_folder() != source.inode.is_folder(); }

  TreeEntry folder;              // that holds it
  std::optional<TreeEntry> old;  // what has the name until the copy is whole
  bool is_link = false;          // a further name of another copy
};

// A hard link cannot leave its volume or disk, so a source has one copy on each.
using LinkKey = std::tuple<dev_t, Ino, dev_t>;
LinkKey link_key(const TreeEntry& source, const TreeEntry& folder) {
  return {source.device, source.inode.ino, folder.device};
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
    walls_.note(*source);
    if (is_unfinished(copy->inode)) unfinished_folders_.push_back(folders_.back());
    while (!folders_.empty()) AHEAD_TRY(visit_folders(take_group(folders_)));
    AHEAD_TRY(delete_surplus());
    AHEAD_TRY(make_read_only_again());
    AHEAD_TRY(finish_folders());
    AHEAD_TRY(to_.save());
    return report_;
  }

  // Those that have replaced files. They are still unfinished, for a further pass to find.
  bool has_moved_folders() const { return has_moved_folders_; }

 private:
  // What goes into an unfinished folder is hidden until that is finished, which looks again.
  static void add_if_open(std::set<std::string>& paths, const TreeEntry& source,
                          const TreeEntry& folder) {
    if (!is_unfinished(folder.inode)) paths.insert(source.path);
  }

  Status look_at_walls(const std::set<std::string>& paths) {
    return options_.verify_only || options_.dry_run ? Status() : walls_.look_again(paths);
  }

  // Last, and deepest first: filling a folder changes its time, and its mode may forbid it.
  Status finish_folders() {
    std::set<std::string> paths, undeleted;
    if (progress_.problems() > 0) {
      undeleted.insert(extras_.begin(), extras_.end());
      for (const Making& one : other_kinds_) undeleted.insert(one.old->path);
    }
    for (const Pair& folder : unfinished_folders_) {
      if (is_unfinished(folder.copy.inode)) paths.insert(folder.source.path);
    }
    AHEAD_TRY(look_at_walls(paths));
    for (auto folder = unfinished_folders_.rbegin(); folder != unfinished_folders_.rend();
         ++folder) {
      Status stands = walls_.check(folder->source.path);
      if (stands) stands = check_opening(*folder, undeleted);
      AHEAD_TRY(progress_.absorb(stands ? match_attributes(*folder) : stands));
    }
    return {};
  }

  // What the source has lost may have gone from it before its folder was opened.
  Status check_opening(const Pair& folder, const std::set<std::string>& undeleted) const {
    const TreeEntry& copy = folder.copy;
    const std::string below = copy.path_of("");
    const auto first = undeleted.lower_bound(below);
    if (first == undeleted.end() || !first->starts_with(below)) return {};
    if (!is_unfinished(copy.inode) &&
        !lets_more_people_in(copy, rights_.attainable(folder.source, copy)))
      return {};
    return Error{EEXIST, copy.path + ": it is not opened until what its source lacks is deleted"};
  }

  Status visit_folders(const std::vector<Pair>& group) {
    std::set<std::string> paths;
    for (const Pair& folder : group) add_if_open(paths, folder.source, folder.copy);
    const auto visit = [&](const Pair& folder, const auto&... listed) -> Status {
      AHEAD_TRY(look_at_walls(std::exchange(paths, {})));
      const Status stands = walls_.check(folder.source.path);
      return progress_.absorb(stands ? this->visit_folder(folder.copy, listed...) : stands);
    };
    AHEAD_TRY(list_both(from_, to_, group, visit));
    return fill_files();
  }

  Status fill_files() {
    uint64_t bytes = 0;
    for (Making& file : std::exchange(unfilled_, {})) {
      if (const Status filled = fill(file); !filled) {
        AHEAD_TRY(give_up(file, filled));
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

  Status give_up(const Making& file, const Status& why) {
    AHEAD_TRY(progress_.absorb(why));
    first_links_.erase(link_key(file.source, file.folder));
    return file.old ? progress_.absorb(to_.remove(file.folder, file.copy)) : Status();
  }

  // A file replaces its older copy, and stops looking unfinished, only once its bytes are safe.
  Status finish_files() {
    if (!filled_.empty()) AHEAD_TRY(to_.barrier());
    std::set<std::string> paths;
    for (const Making& file : filled_) add_if_open(paths, file.source, file.folder);
    AHEAD_TRY(look_at_walls(paths));
    for (Making& file : std::exchange(filled_, {})) {
      if (const Status stands = walls_.check(file.source.path); !stands) {
        AHEAD_TRY(give_up(file, stands));
      } else if (file.changes_kind()) {
        other_kinds_.push_back(std::move(file));
      } else {
        AHEAD_TRY(progress_.absorb(finish(file)));
      }
    }
    return {};
  }

  Status finish(Making& file) {
    if (file.old) {
      if (!options_.mirror && !file.is_link && file.source.inode.is_file())
        AHEAD_TRY(assign(file.kept, xattrs_of(to_, *file.old)));
      if (!file.kept.empty()) AHEAD_TRY(rights_.set_xattrs(file.copy, file.kept));
      AHEAD_TRY(to_.rename(file.folder, file.copy, *file.old));
      if (file.is_link || file.source.inode.is_folder()) return {};
      file.copy.path = file.old->path;
      note_first_link(file, file.folder);
    }
    return match_attributes(file, true);
  }

  // A further name of a file that has been copied, unless that has failed.
  Status link(Making name) {
    const auto first = first_links_.find(link_key(name.source, name.folder));
    if (first == first_links_.end()) return {};
    if (!name.old) return to_.link(name.folder, name.source.name(), first->second);
    if (!options_.mirror) AHEAD_TRY(linked_xattrs_.check(name.source, first->second, *name.old));
    name.is_link = true;
    name.copy = first->second;
    name.copy.path = name.folder.path_of(new_staging_name(name.source));
    AHEAD_TRY(to_.link(name.folder, name.copy.name(), first->second));
    if (!name.changes_kind()) return finish(name);
    other_kinds_.push_back(std::move(name));
    return {};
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
    for (const auto& [name, leftover] : std::exchange(leftovers_, {})) {
      AHEAD_TRY(progress_.absorb(leftover->inode.is_folder() ? visit_extra(*leftover)
                                                             : to_.remove(folder, *leftover)));
    }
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
    if (extras_.empty() && other_kinds_.empty()) return {};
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
    std::ranges::reverse(other_kinds_);  // what lies in a staged folder goes by its present path
    for (Making& one : other_kinds_) {
      if (one.old && one.source.inode.is_folder()) {
        has_moved_folders_ = true;
        std::erase_if(read_only_folders_,
                      [&](auto& row) { return is_within(row.first, one.copy.path); });
        std::erase_if(unfinished_folders_, [&](const Pair& folder) {
          return is_within(folder.copy.path, one.copy.path);
        });
        AHEAD_TRY(progress_.absorb(to_.remove(one.folder, *one.old)));
      }
      AHEAD_TRY(progress_.absorb(finish(one)));
    }
    return {};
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
    if (!present && is_kept_for_snapshots(source, folder)) {
      if (!source.inode.is_symlink())
        return Error{EEXIST, source.path + ": the volume's snapshots have that name"};
      leave_out("a filer's snapshots", source);
      return {};
    }
    if (present) AHEAD_TRY(present->reached);
    const auto linked = first_links_.find(link_key(source, folder));
    const TreeEntry* first_link = linked == first_links_.end() ? nullptr : &linked->second;
    Making file = {{source}, folder};
    if (present && present->inode.is_folder() && !source.inode.is_folder() &&
        !options_.verify_only && task_.surplus.goes_whole(present->path)) {
      extras_.push_back(present->path);
      file.old = *std::exchange(present, nullptr);
    } else if (present) {
      const bool is_anothers = linked_copies_.contains({present->device, present->inode.ino});
      const Result<bool> fits = first_link    ? present->inode.ino == first_link->inode.ino
                                : is_anothers ? false
                                              : is_start_of(*present, source);
      AHEAD_TRY(fits);
      if (!*fits) AHEAD_TRY(may_replace(*present, source));
      if (!*fits || (!first_link && is_strangers_attempt(present->inode, source.inode)))
        file.old = *std::exchange(present, nullptr);
    } else if (options_.verify_only) {
      return Error{ENOENT, source.path + ": it has no copy"};
    }
    file.is_new = !present;
    if (file.is_new) {
      announce(file.old && !file.old->inode.is_folder() ? "replace" : "add",
               {folder.path_of(source.name()), source.inode});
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
    walls_.note(source);
    if (file.old && !options_.dry_run) other_kinds_.push_back(file);
    if (!file.is_new && !options_.verify_only)
      AHEAD_TRY(rights_.close_before_filling(source, file.copy));
    if (options_.dry_run && present) file.copy = *present;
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

  Result<TreeEntry> begin_copy(Making& file) {
    const auto& [source, folder] = std::tie(file.source, file.folder);
    if (!file.old || (options_.dry_run && source.inode.is_folder()))
      return create_like(source, folder, source.name());
    if (source.inode.is_folder()) {
      const std::string name = staging_name_of_folder(source);
      const auto start = leftovers_.extract(name);
      file.is_new = !start;
      return start ? *start.mapped() : create_like(source, folder, name);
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

  // Its owner could read the rest as it went in.
  bool is_strangers_attempt(const Inode& start, const Inode& source) const {
    return start.is_file() && start.size < source.size && start.uid != user_.uid &&
           start.uid != source.uid;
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
    const Result<Xattrs> xattrs = xattrs_of(from_, pair.source),
                         old = pair.kept.empty() ? xattrs_of(to_, pair.copy) : pair.kept;
    AHEAD_TRY(xattrs);
    AHEAD_TRY(old);
    const auto [merged, replaces_a_value] =
        lay_over(*xattrs, options_.mirror ? those_in(*xattrs, *old) : *old);
    const bool same_xattrs = encode(merged) == encode(*old);
    const bool same_rights =
        have_same_owner_and_mode(has, wanted) && pair.copy.lists == attained.lists;
    const bool same = same_xattrs && same_rights && has.mtime == wanted.mtime;
    if (options_.verify_only) {
      return same ? Status() : Error{EIO, pair.copy.path + ": its attributes differ"};
    }
    if (same_xattrs) linked_xattrs_.note(pair.source, pair.copy, merged);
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
    if (!options_.overwrite && !pair.is_new && !is_unfinished(has) && !same_rights)
      AHEAD_TRY(to_.insist_on_rights(pair.copy));
    if (!same && !pair.is_new) announce("update", pair.copy);
    if (!same_xattrs) AHEAD_TRY(rights_.set_xattrs(pair.copy, merged));
    linked_xattrs_.note(pair.source, pair.copy, merged);
    return rights_.give_rights(pair.copy, attained);
  }

  Task& task_;
  Tree& from_ = task_.from;
  Tree& to_ = task_.to;
  const Identity user_ = to_.user();
  const TransferOptions options_;
  CopyRights rights_{to_, options_.overwrite};
  LinkedXattrs linked_xattrs_{from_, to_};
  SourceWalls walls_{from_};
  Progress& progress_ = task_.progress;
  TransferReport report_;
  std::deque<Pair> folders_;
  std::vector<Pair> unfinished_folders_;
  std::vector<Making> unfilled_, filled_, unlinked_;
  // What an interrupted run has staged in the folder that is being visited.
  std::map<std::string_view, const TreeEntry*> leftovers_;
  std::vector<std::string> extras_;  // paths that this pass, too, has found only in the copy
  std::vector<Making> other_kinds_;  // staged until what has their names may be deleted
  bool has_moved_folders_ = false;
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
  if (options.mirror) AHEAD_TRY(check_surplus(task));
  const auto run = [&](const char* phase, const TransferOptions& how) -> Result<TransferReport> {
    progress.begin(phase, *total);
    Pass pass(task, how);
    Result<TransferReport> report = pass.run();
    if (report && pass.has_moved_folders()) {
      progress.begin(phase, *total);
      const TransferReport first = *std::exchange(report, Pass(task, how).run());
      if (report) report->bytes_copied += first.bytes_copied, report->deleted += first.deleted;
    }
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

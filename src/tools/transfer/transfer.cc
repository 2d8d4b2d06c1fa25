#include "tools/transfer/transfer.h"

#include <algorithm>
#include <deque>
#include <iostream>
#include <map>
#include <set>

#include "base/log.h"
#include "base/units.h"
#include "tools/transfer/lists.h"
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

// Gives `visit` each pair of folders, with the listings of its source and of its copy.
Status list_both(Tree& from, Tree& to, const std::vector<Pair>& group, const auto& visit) {
  TreeEntries sources, copies;
  for (const Pair& folder : group) {
    sources.push_back(folder.source);
    if (!folder.is_new) copies.push_back(folder.copy);
  }
  const auto wanted = from.list(sources), present = to.list(copies);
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
    for (const Pair& file : std::exchange(unfilled_, {})) AHEAD_TRY(progress_.absorb(fill(file)));
    return {};
  }

  Status visit_folder(const TreeEntry& folder, const Result<TreeEntries>& wanted,
                      const Result<TreeEntries>& present) {
    AHEAD_TRY(wanted);
    AHEAD_TRY(present);
    auto copies = by_name(*present);
    for (const TreeEntry& source : *wanted) {
      const auto copy = copies.extract(source.name());
      if (!task_.is_excluded(source))
        AHEAD_TRY(progress_.absorb(visit(source, folder, copy ? copy.mapped() : nullptr)));
    }
    for (const auto& [name, extra] : copies) AHEAD_TRY(progress_.absorb(visit_extra(*extra)));
    return {};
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
    if (present && present->inode.is_folder() && !source.inode.is_folder() &&
        !options_.verify_only && task_.surplus.goes_whole(present->path)) {
      extras_.push_back(present->path);
      blocked_.push_back({source, folder});
      return {};
    }
    const bool was_there = present != nullptr;
    const auto linked = first_links_.find({source.device, source.inode.ino});
    const TreeEntry* first_link = linked == first_links_.end() ? nullptr : &linked->second;
    if (present) {
      const bool is_anothers = linked_copies_.contains({present->device, present->inode.ino});
      const Result<bool> fits = first_link    ? present->inode.ino == first_link->inode.ino
                                : is_anothers ? false
                                              : is_start_of(*present, source);
      AHEAD_TRY(fits);
      // An older copy is better than none.
      if (!*fits && options_.overwrite && !first_link && source.inode.is_file())
        AHEAD_TRY(from_.root_of(source, options_.dry_run ? 0 : source.inode.size));
      if (!*fits) AHEAD_TRY(make_way(folder, *std::exchange(present, nullptr)));
    } else if (options_.verify_only) {
      return Error{ENOENT, source.path + ": it has no copy"};
    }
    if (!present) {
      announce(was_there ? "replace" : "add", {folder.path_of(source.name()), source.inode});
      AHEAD_TRY(make_writable(folder));
    }
    if (first_link) {
      progress_.advance({1, bytes_in(source.inode)});
      return present ? Status() : to_.link(folder, source.name(), *first_link);
    }

    const Result<TreeEntry> copy = present ? *present : create_like(source, folder);
    AHEAD_TRY(copy);
    Pair pair = {source, *copy, !present};
    if (source.inode.links > 1 && !source.inode.is_folder()) {
      first_links_[{source.device, source.inode.ino}] = *copy;
    }
    if (copy->inode.links > 1 && !copy->inode.is_folder())
      linked_copies_.emplace(copy->device, copy->inode.ino);
    if (bytes_in(copy->inode) < bytes_in(source.inode)) {
      if (!options_.dry_run) from_.expect(source, copy->inode.size);
      unfilled_.push_back(pair);
      return {};
    }
    progress_.advance({1, bytes_in(source.inode)});
    if (!source.inode.is_folder()) return match_attributes(pair);
    if (!pair.is_new && !options_.verify_only) AHEAD_TRY(close_before_filling(pair));
    folders_.push_back(pair);
    unfinished_folders_.push_back(pair);
    return {};
  }

  // An interrupted transfer leaves the start of a file. Any other shorter file merely differs.
  Result<bool> is_start_of(const TreeEntry& copy, const TreeEntry& source) {
    const Inode &part = copy.inode, &whole = source.inode;
    if ((part.mode ^ whole.mode) & S_IFMT) return false;
    if (!whole.is_file() && !whole.is_symlink()) return true;
    const bool may_grow = whole.is_file() && is_unfinished(part) && !options_.verify_only;
    if (may_grow ? part.size > whole.size : part.size != whole.size) return false;
    const Result<Hash> has = to_.root_of(copy, part.size), needs = from_.root_of(source, part.size);
    AHEAD_TRY(has);
    AHEAD_TRY(needs);
    return *has == *needs;
  }

  Status make_way(const TreeEntry& folder, const TreeEntry& copy) {
    if (options_.verify_only) return Error{EIO, copy.path + ": it differs from its source"};
    if (copy.inode.is_folder()) return Error{EISDIR, copy.path + ": a folder is in the way"};
    if (!options_.overwrite)
      return Error{EEXIST, copy.path + ": it exists and differs; --overwrite would replace it"};
    AHEAD_TRY(make_writable(folder));
    return to_.remove(folder, copy);
  }

  // Closed to others until it is complete.
  Result<TreeEntry> create_like(const TreeEntry& source, const TreeEntry& folder) {
    const Inode& model = source.inode;
    const Result<std::string> target = model.is_symlink() ? from_.target_of(source) : std::string();
    AHEAD_TRY(target);
    const uint32_t rights = model.is_symlink()  ? 0777
                            : model.is_folder() ? kUnfinishedFolder
                                                : kUnfinishedFile;
    return to_.create(folder, source.name(), (model.mode & S_IFMT) | rights, *target);
  }

  Status fill(Pair file) {
    const uint64_t size = file.source.inode.size;
    uint64_t end = file.copy.inode.size;
    if (options_.dry_run) {
      report_.bytes_copied += size - end;
      progress_.advance({1, size});
      return match_attributes(file, true);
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
    return match_attributes(file, true);
  }

  static Result<Xattrs> xattrs_of(Tree& tree, const TreeEntry& entry) {
    return entry.inode.has_xattrs && !entry.inode.is_symlink() ? tree.xattrs_of(entry) : Xattrs{};
  }

  void leave_out(const std::string& what, const TreeEntry& source) {
    LeftOut& omitted = report_.left_out[what];
    if (omitted.entries++ == 0) omitted.first_path = source.path;
  }

  bool loses_group(const TreeEntry& source) const {
    return !user_.is_root() && !user_.in_group(source.inode.gid);
  }

  // What the copy can have. Without its owner or group, a file must not keep the privilege of
  // either, and the group that it gets instead must have no more rights than anybody had.
  TreeEntry attainable(const TreeEntry& source, const TreeEntry& copy) const {
    TreeEntry attained = source;
    Inode& wanted = attained.inode;
    const bool loses_uid = !user_.is_root() && wanted.uid != copy.inode.uid;
    if (loses_uid) {
      wanted.uid = copy.inode.uid;
      wanted.mode &= ~S_ISUID;
    }
    if (loses_group(source)) {
      wanted.gid = user_.gid;
      wanted.mode = (wanted.mode & ~(S_ISGID | 0777U)) |
                    mode_of_list(for_another_group(list_under(wanted.mode, "")));
    }
    if (!source.lists.empty()) fit_lists(attained, copy, loses_group(source));
    return attained;
  }

  void fit_lists(TreeEntry& wanted, const TreeEntry& copy, bool has_another_group) const {
    const auto fits = [&](const std::string& list) {
      return list.size() <= kMaxListBytes && to_.keeps_lists(copy);
    };
    auto& [access, defaults] = wanted.lists;
    if (!defaults.empty() && !fits(defaults)) {
      wanted.left_out.emplace_back("default access lists (ACLs)");
      defaults.clear();
    }
    if (has_another_group && !defaults.empty()) defaults = for_another_group(defaults);
    if (access.empty()) return;
    if (has_another_group) access = for_another_group(access);
    const bool is_kept = is_extended(access) && fits(access);
    if (is_extended(access) && !is_kept) wanted.left_out.emplace_back("access lists (ACLs)");
    wanted.inode.mode =
        (wanted.inode.mode & ~0777U) | (is_kept ? mode_of_list(access) : mode_in_place_of(access));
    if (!is_kept) access.clear();
  }

  static std::string list_in_force(const TreeEntry& entry) {
    return list_under(entry.inode.mode, entry.lists.access);
  }

  static bool lets_more_people_in(const TreeEntry& copy, const TreeEntry& attained) {
    const Inode &has = copy.inode, &wanted = attained.inode;
    if (has.is_symlink() || is_unfinished(has)) return false;
    const bool adds_rights = wanted.mode & ~has.mode & (S_ISUID | S_ISGID) ||
                             may_grant_more(list_in_force(attained), list_in_force(copy)) ||
                             attained.lists.defaults != copy.lists.defaults;
    const bool ends_stickiness = has.mode & ~wanted.mode & S_ISVTX;
    return adds_rights || ends_stickiness || has.uid != wanted.uid || has.gid != wanted.gid;
  }

  // The modes of the files in a closed folder often let anybody read them. So a folder that was
  // there before is made as closed as its source before any goes in, or else is not filled.
  Status close_before_filling(Pair& folder) {
    Inode& has = folder.copy.inode;
    TreeEntry closed = attainable(folder.source, folder.copy);
    const Inode wanted = closed.inode;
    constexpr uint32_t kLooks = S_IROTH | S_IXOTH;
    const uint32_t others = wanted.mode & kLooks;
    const uint32_t allowed =
        others | (has.gid == wanted.gid ? wanted.mode & kLooks << 3 : others << 3);
    const bool is_strangers =
        has.uid != folder.source.inode.uid && has.uid != user_.uid && has.uid != 0;
    const bool has_lists = !closed.lists.access.empty() || !folder.copy.lists.access.empty();
    const bool is_opened_by_list =
        has_lists && may_grant_more(list_in_force(folder.copy), list_in_force(closed));
    if (!(has.mode & ~allowed & (kLooks | kLooks << 3)) && !(is_strangers && others != kLooks) &&
        !is_opened_by_list)
      return {};
    if (!user_.owns(has) || (!options_.overwrite && lets_more_people_in(folder.copy, closed))) {
      return Error{EEXIST,
                   folder.copy.path +
                       ": it exists and lets in people whom its source does not, so nothing was "
                       "put into it" +
                       (user_.owns(has) ? "; --overwrite would change its owner and mode" : "")};
    }
    closed.inode = has;
    const uint32_t rights = wanted.mode & (has_lists ? UINT32_MAX : has.mode) & (S_IRWXG | S_IRWXO);
    closed.inode.mode = (has.mode & ~(S_IRWXG | S_IRWXO)) | rights;
    closed.inode.uid = wanted.uid, closed.inode.gid = wanted.gid;
    const Status given = give_rights(folder.copy, closed);
    return is_refusal_of_lists(given, folder.copy, closed) ? close_before_filling(folder) : given;
  }

  // A list comes before the owner, since its maker might not own the file afterwards. Until the
  // mode follows, it lets in neither the wrong group nor anybody to an unfinished file.
  Status give_rights(TreeEntry& copy, const TreeEntry& wanted) {
    Inode& has = copy.inode;
    if (copy.lists.defaults != wanted.lists.defaults)
      AHEAD_TRY(to_.set_list(copy, ListKind::defaults, wanted.lists.defaults));
    if (copy.lists.access != wanted.lists.access) {
      const bool stays_closed = is_unfinished(has) || has.gid != wanted.inode.gid;
      const uint32_t rights = stays_closed ? has.mode & S_IRWXU : wanted.inode.mode & 0777;
      AHEAD_TRY(to_.set_list(copy, ListKind::access, list_under(rights, wanted.lists.access)));
      has.mode = (has.mode & ~0777U) | rights;
    }
    AHEAD_TRY(to_.set_attributes(copy, wanted.inode));
    has.mode = wanted.inode.mode, has.uid = wanted.inode.uid, has.gid = wanted.inode.gid;
    copy.lists = wanted.lists;
    if (!copy.lists.access.empty()) give_mode(copy.lists.access, has.mode);
    return {};
  }

  // The copy can then attain less than was thought.
  bool is_refusal_of_lists(const Status& given, const TreeEntry& copy, const TreeEntry& wanted) {
    return !given && !wanted.lists.empty() && !to_.keeps_lists(copy);
  }

  Status match_attributes(Pair pair, bool written = false) {
    const TreeEntry attained = attainable(pair.source, pair.copy);
    Status matched = match_attributes(pair, attained, written);
    if (is_refusal_of_lists(matched, pair.copy, attained)) return match_attributes(pair, written);
    for (const std::string& what : attained.left_out) leave_out(what, pair.source);
    report_.owners_changed +=
        attained.inode.uid != pair.source.inode.uid || loses_group(pair.source);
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
    return give_rights(pair.copy, attained);
  }

  Task& task_;
  Tree& from_ = task_.from;
  Tree& to_ = task_.to;
  const Identity user_ = to_.user();
  const TransferOptions options_;
  Progress& progress_ = task_.progress;
  TransferReport report_;
  std::deque<Pair> folders_;
  std::vector<Pair> unfinished_folders_;
  std::vector<Pair> unfilled_;
  std::vector<std::string> extras_;  // paths that this pass, too, has found only in the copy
  std::vector<Blocked> blocked_;
  std::map<std::string, TreeEntry> read_only_folders_;  // as they were, by path
  std::map<std::pair<dev_t, Ino>, TreeEntry> first_links_;
  std::set<std::pair<dev_t, Ino>> linked_copies_;  // each stands for one source only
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

#include "tools/transfer/clone.h"

#include <fcntl.h>

#include <filesystem>
#include <future>
#include <ranges>
#include <thread>

#include "base/log.h"
#include "fs/rules.h"
#include "tools/transfer/conveyor.h"
#include "tools/transfer/fetched_tree.h"

namespace ahead::tools {
namespace {

// Of the copy's top until it is whole. The sticky bit tells it from any other folder of the user's,
// to which a colleague could give the hidden name.
constexpr uint32_t kUnfinishedMode = S_ISVTX | S_IRWXU;

struct Destination {
  PlaceOnShare folder;
  std::string name;
  std::string hidden_name;
  std::string path;  // as the user gave it
};

Result<std::unique_ptr<Conveyor>> open_conveyor(const Destination& to) {
  return Conveyor::open(to.folder.client_folder, {.command = "ahead clone"});
}

Status fetch(Conveyor& conveyor, FetchedTree& tree) {
  AHEAD_TRY(conveyor.report_read_of_tree(tree.top()));
  Progress progress;
  progress.begin("listing", {});
  const Status fetched = conveyor.ask_servers(tree.question(), [&](Reply reply) {
    progress.advance({reply.facts.inodes.size()});
    tree.take(std::move(reply));
  });
  progress.end();
  return fetched;
}

uint64_t ask_for_name(Conveyor& conveyor, Ino folder, const std::string& name) {
  return conveyor.ask({.kind = Want::Kind::name, .fresh = true, .ino = folder, .name = name});
}

// An Inode without a number if the name is absent.
Result<Inode> await_name(Conveyor& conveyor, uint64_t ticket, Ino folder, const std::string& name) {
  for (Inode inode;; ticket = ask_for_name(conveyor, folder, name)) {
    AHEAD_TRY(conveyor.await(ticket));
    const std::optional<Ino> found = conveyor.cache().find_name(folder, name);
    if (found && (*found == Ino::none || conveyor.cache().find_inode(*found, inode))) return inode;
  }
}

// The lock lasts as long as the conveyor's stream, and so ends when its process does.
Mutation lock_on(Ino folder) {
  return {.verb = Verb::lock, .flags = Mutation::kFlock, .ino = folder, .mode = F_WRLCK};
}

Status remove_unfinished(const Destination& to) {
  constexpr int kTries = 10;  // the servers may not yet have heard that the last one has ended
  const std::string path = to.folder.path + "/" + to.hidden_name;
  for (int tries = 1;; tries++, std::this_thread::sleep_for(std::chrono::milliseconds(100))) {
    const auto opened = open_conveyor(to);
    AHEAD_TRY(opened);
    Conveyor& conveyor = **opened;
    const auto top = await_name(conveyor, ask_for_name(conveyor, to.folder.ino, to.hidden_name),
                                to.folder.ino, to.hidden_name);
    AHEAD_TRY(top);
    if (top->ino == Ino::none) return {};
    if (!top->is_folder() || top->uid != conveyor.welcome().user.uid ||
        (top->mode & (S_ISVTX | 0777)) != kUnfinishedMode)
      return Error{
          EEXIST,
          path + " is in the way: remove it if an interrupted clone left it, or else rename it"};
    AHEAD_TRY(conveyor.add(lock_on(top->ino), path));
    if (const Status locked = conveyor.save(); !locked) {
      if (conveyor.refusal() != EAGAIN) return locked;
      if (tries < kTries) continue;
      return Error{EBUSY, "another clone to " + to.path + " is under way"};
    }
    FetchedTree tree(top->ino);
    AHEAD_TRY(fetch(conveyor, tree));
    AHEAD_TRY(tree.remove_all([&](const Mutation& removal, const Inode& file) {
      return conveyor.add(removal, path, file);
    }));
    AHEAD_TRY(conveyor.add({.verb = Verb::remove,
                            .flags = Mutation::kFolder,
                            .folder = to.folder.ino,
                            .name = to.hidden_name},
                           path));
    return conveyor.save();
  }
}

class Cloner {
 public:
  // `unfinished` is an earlier clone's folder, which may lie within the tree.
  Cloner(const FetchedTree& tree, std::string from, Ino unfinished) : tree_(tree) {
    entries_.push_back({.source = tree.inode(tree.top()), .path = std::move(from)});
    for (size_t index = 0; index < entries_.size(); index++) {
      if (entries_[index].source->is_folder()) add_children(index, unfinished);
    }
  }

  CloneReport& report() { return report_; }

  Status make(Conveyor& conveyor, const Destination& to, const Inode& parent) {
    conveyor.hear_of_saved([this](const Inode& saved) { compare(saved); });
    Progress progress;
    progress.begin("cloning", report_.total);
    entries_[0].name = to.hidden_name;
    const Entry outside{
        .made = parent.ino, .gid = parent.gid, .passes_on_gid = bool(parent.mode & S_ISGID)};
    for (Entry& entry : entries_) {
      const bool is_top = &entry == entries_.data();
      AHEAD_TRY(make_one(conveyor, is_top ? outside : entries_[entry.parent], entry));
      if (is_top) AHEAD_TRY(conveyor.add(lock_on(entry.made), to.path));
      progress.advance({1, entry.source->is_file() ? entry.source->size : 0});
    }
    AHEAD_TRY(conveyor.save());
    AHEAD_TRY(doubt_rights_of_changed_files(conveyor));
    // Deepest first, so that the top keeps everybody out until the rest is right.
    for (const Entry& entry : entries_ | std::views::reverse) AHEAD_TRY(finish(conveyor, entry));
    AHEAD_TRY(conveyor.add({.verb = Verb::rename,
                            .flags = Mutation::kNoReplace,
                            .folder = parent.ino,
                            .name = to.hidden_name,
                            .to_folder = parent.ino,
                            .to_name = to.name},
                           to.path));
    const Status saved = conveyor.save();
    progress.end();
    return saved;
  }

 private:
  struct Entry {
    const Inode* source = nullptr;
    size_t parent = 0;  // its place in `entries_`
    std::string_view name;
    std::string path;
    Ino made{};
    std::optional<uint32_t> owner;  // in the end, if that is not its maker
    uint32_t gid = 0;
    bool passes_on_gid = false;
    uint32_t mode = 0;            // in the end
    std::vector<ListKind> lists;  // that the original had, when it was listed or when it was copied
  };

  void add_children(size_t folder, Ino unfinished) {
    const Ino own = entries_[folder].source->ino;
    for (const Name& name : *tree_.names_in(own)) {
      if (is_snapshots_folder(name.ino) || name.ino == unfinished) continue;
      std::string path = entries_[folder].path + "/" + name.name;
      const Inode* const inode = tree_.inode(name.ino);
      if (is_volume_root(name.ino)) {
        report_.left_out.push_back(path + ": it is another volume");
      } else if (!inode || inode->content == kHiddenContent ||
                 (inode->is_folder() && !tree_.names_in(name.ino))) {
        report_.left_out.push_back(path + ": " + std::strerror(EACCES));
      } else {
        entries_.push_back({inode, folder, name.name, std::move(path)});
        report_.total.entries++;
        report_.total.bytes += inode->is_file() ? inode->size : 0;
      }
    }
  }

  // As `cp -a` would: the copy is the user's, and keeps its group where the user is in that. Root's
  // copy keeps both, but gets its owner and set-id bits only from finish().
  Status make_one(Conveyor& conveyor, const Entry& folder, Entry& entry) {
    const Inode& source = *entry.source;
    const Identity& user = conveyor.welcome().user;
    if (const auto twin = linked_.find(source.ino); twin != linked_.end()) {
      return conveyor.add(
          {.verb = Verb::link, .ino = twin->second, .folder = folder.made, .name = entry.name},
          entry.path, source);
    }
    const Result<Ino> ino = conveyor.new_ino(folder.made);
    AHEAD_TRY(ino);
    entry.made = *ino;
    if (!source.is_folder() && source.links > 1) linked_.emplace(source.ino, *ino);
    unsaved_.emplace(*ino, &entry);

    const uint32_t given_gid = folder.passes_on_gid ? folder.gid : user.gid;
    entry.gid = user.is_root() || user.in_group(source.gid) ? source.gid : given_gid;
    entry.passes_on_gid = source.is_folder() &&
                          (entry.gid == source.gid ? source.mode & S_ISGID : folder.passes_on_gid);
    uint32_t mode = source.mode;
    if (source.is_folder()) mode = S_IFDIR | S_IRWXU | (entry.passes_on_gid ? S_ISGID : 0);
    if (&entry == entries_.data()) mode |= kUnfinishedMode;
    if (!source.is_folder() && (source.uid != user.uid || source.gid != entry.gid))
      mode &= ~(S_ISUID | S_ISGID);
    entry.mode = source.is_folder() ? source.mode | (mode & S_ISGID) : mode;
    if (user.is_root() && source.uid != user.uid)
      entry.owner = source.uid, entry.mode = source.mode;
    if (source.has_xattrs) conveyor.charge(kMaxXattrBytes / kXattrBytesCopiedPerWork);
    AHEAD_TRY(conveyor.add({.verb = Verb::create,
                            .flags = Mutation::kCopies,
                            .ino = *ino,
                            .folder = folder.made,
                            .name = entry.name,
                            .to_folder = source.ino,
                            .mode = mode,
                            .data = source.is_symlink() ? tree_.target_of(source) : ""},
                           entry.path, source));
    const bool inherits_bit = source.is_folder() && folder.passes_on_gid && !entry.passes_on_gid;
    if (entry.gid == given_gid && !inherits_bit) return {};
    return conveyor.add({.verb = Verb::set_attributes,
                         .flags = Mutation::kSetGid | Mutation::kSetMode,
                         .ino = *ino,
                         .mode = mode,
                         .gid = entry.gid},
                        entry.path);
  }

  void compare(const Inode& saved) {
    const auto found = unsaved_.find(saved.ino);
    if (found == unsaved_.end()) return;
    Entry& entry = *found->second;
    unsaved_.erase(found);
    const Inode& listed = *entry.source;
    for (const ListKind kind : kListKinds) {
      if (listed.has_list(kind) || saved.has_list(kind)) entry.lists.push_back(kind);
    }
    if (listed.is_file() && (saved.content != listed.content || saved.size != listed.size ||
                             saved.mtime != listed.mtime))
      changed_.push_back(&entry);
  }

  // After `chmod 600 plan; vi plan`, the listed mode must not open the new bytes to anybody.
  Status doubt_rights_of_changed_files(Conveyor& conveyor) {
    std::vector<Ino> originals;
    for (const Entry* entry : changed_) originals.push_back(entry->source->ino);
    const auto refused = conveyor.refresh(originals);
    AHEAD_TRY(refused);
    for (Entry* entry : changed_) {
      report_.changed.push_back(entry->path);
      const Inode& listed = *entry->source;
      if (Inode now; refused->contains(listed.ino) ||
                     !conveyor.cache().find_inode(listed.ino, now) ||
                     now.access_version != listed.access_version) {
        entry->mode &= S_IRWXU;
        entry->owner.reset();
      }
    }
    return {};
  }

  // A copy is made with the lists that its original has by then. Under the listed mode those could
  // grant what the original never did, so it gets the listed ones. Filling a folder has changed its
  // times.
  Status finish(Conveyor& conveyor, const Entry& entry) const {
    if (entry.made == Ino::none) return {};  // it is a further name of a file
    const Inode& source = *entry.source;
    for (const ListKind kind : entry.lists) {
      AHEAD_TRY(conveyor.add(setting_of_list(entry.made, kind, tree_.list_of(source, kind)),
                             entry.path, source));
    }
    if (!source.is_folder() && entry.lists.empty() && entry.mode == source.mode && !entry.owner)
      return {};
    const uint32_t owner = entry.owner ? uint32_t{Mutation::kSetUid} : 0;
    const uint32_t times = source.is_folder() ? Mutation::kSetAtime | Mutation::kSetMtime : 0;
    return conveyor.add({.verb = Verb::set_attributes,
                         .flags = Mutation::kSetMode | times | owner,
                         .ino = entry.made,
                         .mode = entry.mode,
                         .uid = entry.owner.value_or(0),
                         .atime = source.atime,
                         .mtime = source.mtime},
                        entry.path, source);
  }

  const FetchedTree& tree_;
  std::vector<Entry> entries_;           // breadth first
  std::unordered_map<Ino, Ino> linked_;  // the copy of each file that has several names
  std::unordered_map<Ino, Entry*> unsaved_;
  std::vector<Entry*> changed_;
  CloneReport report_;
};

Result<Destination> find_destination(std::string path) {
  while (path.size() > 1 && path.back() == '/') path.pop_back();
  const std::string name = std::filesystem::path(path).filename();
  if (check_name(name) != 0) return Error{EINVAL, "'" + path + "' is no name for a new folder"};
  const std::string above = std::filesystem::path(path).parent_path();
  auto folder = find_on_share(above.empty() ? "." : above);
  AHEAD_TRY(folder);
  return Destination{std::move(*folder), name, unfinished_name(name, "cloning"), path};
}

}  // namespace

Result<CloneReport> clone_tree(const std::string& from, const std::string& to_path,
                               bool skips_unreadable) {
  // Each look at the mount takes a round trip, so these are made side by side.
  auto finding = std::async(std::launch::async, find_destination, to_path);
  const auto source = find_on_share(from);
  const auto to = finding.get();
  AHEAD_TRY(source);
  AHEAD_TRY(to);
  if (source->client_folder != to->folder.client_folder)
    return Error{EXDEV, "the two are on different mounts"};
  if (in_snapshot(to->folder.ino)) return Error{EROFS, to->path + ": a snapshot cannot be changed"};
  if (is_snapshots_folder(source->ino))
    return Error{EINVAL, from + ": choose one of the snapshots"};
  if (volume_of(source->ino) != volume_of(to->folder.ino))
    return Error{EXDEV, "the two are in different volumes, which share no content: use `cp -a`"};

  auto opened = open_conveyor(*to);
  AHEAD_TRY(opened);
  Conveyor& conveyor = **opened;
  const Ino folder = to->folder.ino;
  const uint64_t name_ticket = ask_for_name(conveyor, folder, to->name);
  const uint64_t hidden_ticket = ask_for_name(conveyor, folder, to->hidden_name);
  FetchedTree tree(source->ino);
  AHEAD_TRY(fetch(conveyor, tree));
  const auto existing = await_name(conveyor, name_ticket, folder, to->name);
  const auto unfinished = await_name(conveyor, hidden_ticket, folder, to->hidden_name);
  if (!existing) return Error{existing.error().code, to->path + ": " + existing.error().message};
  AHEAD_TRY(unfinished);
  if (existing->ino != Ino::none) return Error{EEXIST, to->path + " exists already"};
  const Inode* const top = tree.inode(source->ino);
  if (top && !top->is_folder()) return Error{ENOTDIR, from + " is not a folder"};
  if (!top || !tree.names_in(top->ino)) return Error{EACCES, from + ": " + std::strerror(EACCES)};
  Inode parent;
  while (!conveyor.cache().find_inode(folder, parent))
    AHEAD_TRY(conveyor.await(conveyor.ask({.kind = Want::Kind::inode, .ino = folder})));
  if (!conveyor.welcome().user.may(W_OK | X_OK, parent))
    return Error{EACCES, to->path + ": " + std::strerror(EACCES)};

  Cloner cloner(tree, from, unfinished->ino);
  if (const auto& left_out = cloner.report().left_out; !left_out.empty() && !skips_unreadable) {
    return Error{
        EACCES,
        concat(left_out.front(),
               left_out.size() > 1 ? concat(", and so for ", left_out.size() - 1, " more") : "",
               "; nothing was made. To clone the rest, add --skip-unreadable")};
  }
  if (unfinished->ino != Ino::none) AHEAD_TRY(remove_unfinished(*to));
  const Status made = cloner.make(conveyor, *to, parent);
  if (made) return std::move(cloner.report());
  // Without a refusal the servers are out of reach, and the next clone will have to tidy up.
  const bool was_refused = conveyor.refusal() != 0;
  opened->reset();
  const bool is_tidy = was_refused && remove_unfinished(*to);
  return Error{made.error().code,
               made.error().message + (is_tidy ? "; nothing was made" : "; run it again")};
}

}  // namespace ahead::tools

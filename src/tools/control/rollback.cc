#include "tools/control/rollback.h"

#include <ranges>
#include <set>

#include "tools/transfer/fetched_tree.h"

namespace ahead::tools {
namespace {

// A snapshot's tree, with its extended attributes.
struct FrozenTree : FetchedTree {
  using FetchedTree::FetchedTree;

  Status fetch(client::DirectLink& link) {
    const FetchBackup question{.top = top(), .without_content = true, .keeps_lists = true};
    AHEAD_TRY(link.ask(question, [this](Reply reply, bool) {
      for (XattrsOf& of : reply.all_xattrs) xattrs.insert_or_assign(of.ino, std::move(of.bytes));
      take(std::move(reply));
      return Status();
    }));
    return check_is_whole();
  }

  // Otherwise a folder that could not be read would pass for an empty one.
  Status check_is_whole() const {
    const Error partial{EIO, "the servers have sent only a part of a snapshot"};
    for (std::vector<Ino> folders = {top()}; !folders.empty();) {
      const Ino folder = folders.back();
      folders.pop_back();
      if (!inode(folder) || !names_in(folder)) return partial;
      for (const Name& name : *names_in(folder)) {
        if (!inode(name.ino)) return partial;
        if (inode(name.ino)->is_folder()) folders.push_back(name.ino);
      }
    }
    return {};
  }

  // In a folder that may be Ino::none. The names are in order.
  const Inode* find(Ino folder, const std::string& name) const {
    if (folder == Ino::none) return nullptr;
    const std::vector<Name>& names = *names_in(folder);
    const auto found = std::ranges::lower_bound(names, name, {}, &Name::name);
    return found != names.end() && found->name == name ? inode(found->ino) : nullptr;
  }

  std::string_view xattrs_of(const Inode& file) const {
    const auto found = xattrs.find(file.ino);
    return found == xattrs.end() ? std::string_view() : found->second;
  }

  std::unordered_map<Ino, std::string> xattrs;
};

class Rollback {
 public:
  Rollback(client::DirectLink& link, const VolumeTable& table, const FrozenTree& wanted,
           const FrozenTree& present, RolledBack& done)
      : link_(link), wanted_(wanted), present_(present), done_(done) {
    for (const VolumeEntry& other : table.volumes) {
      if (other.above.empty() || other.path.ends_with(kAbandoned)) continue;
      for (const Ino folder : other.above) volume_below_.emplace(folder, other.path);
      junctions_.emplace(other.above.front(), other.path.substr(other.path.rfind('/') + 1));
    }
  }

  // Removals come first, so that the volume's quota has room for the rest.
  Status run() {
    AHEAD_TRY(pair_folders());
    for (const Folder& folder : folders_) {
      if (folder.present != Ino::none) AHEAD_TRY(remove_surplus(folder));
    }
    for (Folder& folder : folders_) {
      if (folder.present == Ino::none) AHEAD_TRY(make_folder(folder));
      AHEAD_TRY(restore_files(folder));
    }
    for (const Folder& folder : folders_ | std::views::reverse) AHEAD_TRY(finish(folder));
    return link_.save();
  }

 private:
  struct Folder {
    Ino wanted{}, present{};  // in the two snapshots; the second is none if it is to be made
    size_t parent = 0;
    std::string_view name;
    Ino live{};
  };

  // It changes nothing, so that a refusal comes before any change.
  Status pair_folders() {
    folders_.push_back({wanted_.top(), present_.top(), 0, "", live_of(present_.top())});
    for (size_t index = 0; index < folders_.size(); index++) {
      const Folder folder = folders_[index];
      for (const Name& name : *wanted_.names_in(folder.wanted)) {
        const Inode& wanted = *wanted_.inode(name.ino);
        if (junctions_.contains({folder.live, name.name})) {
          if (wanted.is_folder() && wanted.size == 0) continue;  // the volume was made on that
          return Error{EBUSY, "the snapshot has files at '" + name.name +
                                  "', where there is now a volume: rename or delete that first"};
        }
        if (!wanted.is_folder()) continue;
        const Inode* const present = present_.find(folder.present, name.name);
        const Ino kept = present && present->is_folder() ? present->ino : Ino::none;
        folders_.push_back({wanted.ino, kept, index, name.name, live_of(kept)});
      }
      if (folder.present == Ino::none) continue;
      for (const Name& name : *present_.names_in(folder.present)) {
        const auto below = volume_below_.find(live_of(name.ino));
        if (below != volume_below_.end() && is_surplus(folder, name)) {
          return Error{EBUSY, "the volume /" + below->second +
                                  " lies in a folder that the snapshot lacks: delete it first"};
        }
      }
    }
    return {};
  }

  bool is_surplus(const Folder& folder, const Name& name) const {
    const Inode* const wanted = wanted_.find(folder.wanted, name.name);
    return !wanted || wanted->is_folder() != present_.inode(name.ino)->is_folder();
  }

  Status remove_surplus(const Folder& folder) {
    // No file may meet the other state's rights, in either direction.
    const Inode &wanted = *wanted_.inode(folder.wanted), &present = *present_.inode(folder.present);
    if (!has_same_access(wanted, present) && !volume_below_.contains(folder.live)) {
      add({.verb = Verb::set_attributes, .flags = Mutation::kSetMode, .ino = folder.live}, present);
      done_.closed++;
    }
    for (const Name& name : *present_.names_in(folder.present)) {
      if (!is_surplus(folder, name)) continue;
      std::vector<std::pair<Ino, const Name*>> doomed = {{folder.live, &name}};
      for (size_t index = 0; index < doomed.size(); index++) {
        const Ino ino = doomed[index].second->ino;
        if (!present_.inode(ino)->is_folder()) continue;
        for (const Name& below : *present_.names_in(ino)) doomed.emplace_back(live_of(ino), &below);
      }
      for (const auto& [home, one] : doomed | std::views::reverse) {
        remove(home, one->name, *present_.inode(one->ino));
        done_.removed++;
        AHEAD_TRY(end_step());
      }
    }
    return end_step();
  }

  void remove(Ino folder, std::string_view name, const Inode& present) {
    const Ino live = live_of(present.ino);
    link_.require({Aspect::name, folder, name, static_cast<uint64_t>(live)});
    if (present.is_file()) link_.require({Aspect::content, live, "", present.content_version});
    add({.verb = Verb::remove,
         .flags = present.is_folder() ? Mutation::kFolder : 0U,
         .folder = folder,
         .name = name},
        present);
    changed_.insert(folder);
  }

  Status make_folder(Folder& folder) {
    const Inode& wanted = *wanted_.inode(folder.wanted);
    AHEAD_TRY(assign(folder.live, copy(wanted, folders_[folder.parent].live, folder.name)));
    return end_step();
  }

  // It is root's, and closed, until it is given its attributes.
  Result<Ino> copy(const Inode& wanted, Ino folder, std::string_view name) {
    const VolumeId volume = volume_of(folder);
    if (next_number_ % lease_size_in(volume) == 0) {
      const auto lease = link_.lease();
      AHEAD_TRY(lease);
      next_number_ = static_cast<uint64_t>(*lease);
    }
    const Ino made = in_volume(volume, next_number_++);
    add({.verb = Verb::create,
         .flags = Mutation::kCopies,
         .ino = made,
         .folder = folder,
         .name = name,
         .to_folder = wanted.ino,
         .mode = wanted.is_folder() ? S_IFDIR : wanted.mode,
         .data = wanted.is_symlink() ? wanted_.target_of(wanted) : ""},
        wanted);
    copied_xattrs_ += wanted.has_xattrs;
    changed_.insert(folder);
    done_.restored++;
    return made;
  }

  Status restore_files(const Folder& folder) {
    for (const Name& name : *wanted_.names_in(folder.wanted)) {
      const Inode& wanted = *wanted_.inode(name.ino);
      if (wanted.is_folder()) continue;
      const Inode* const present = present_.find(folder.present, name.name);
      AHEAD_TRY(restore_file(folder.live, name.name, wanted,
                             present && !present->is_folder() ? present : nullptr));
      AHEAD_TRY(end_step());
    }
    return {};
  }

  // Names that shared an inode come to share one again, and no others do.
  Status restore_file(Ino folder, std::string_view name, const Inode& wanted,
                      const Inode* present) {
    const auto twin = stands_for_.find(wanted.ino);
    const Ino live = present ? live_of(present->ino) : Ino::none;
    if (twin != stands_for_.end() && twin->second == live) return {};
    const bool is_kept = twin == stands_for_.end() && present && has_same_bytes(wanted, *present) &&
                         (present->links == 1 || kept_.insert(live).second);
    if (present && !is_kept) remove(folder, name, *present);
    if (twin != stands_for_.end()) {
      add({.verb = Verb::link, .ino = twin->second, .folder = folder, .name = name}, wanted);
      changed_.insert(folder);
      done_.restored++;
      return {};
    }
    const Result<Ino> ino = is_kept ? Result(live) : copy(wanted, folder, name);
    AHEAD_TRY(ino);
    if (wanted.links > 1) stands_for_.emplace(wanted.ino, *ino);
    if (is_kept && has_same_access(wanted, *present) && wanted.mtime == present->mtime) return {};
    // New bytes must not get the old time, or the old rights.
    if (is_kept) link_.require({Aspect::content, live, "", present->content_version});
    done_.mended += is_kept;
    give_attributes(*ino, wanted, is_kept ? present : nullptr);
    return {};
  }

  Status finish(const Folder& folder) {
    const Inode& wanted = *wanted_.inode(folder.wanted);
    const Inode* const present = present_.inode(folder.present);
    const bool has_access = present && has_same_access(wanted, *present);
    if (has_access && wanted.mtime == present->mtime && !changed_.contains(folder.live)) return {};
    if (has_access || volume_below_.contains(folder.live)) {
      add({.verb = Verb::set_attributes,
           .flags = Mutation::kSetMtime,
           .ino = folder.live,
           .mtime = wanted.mtime},
          wanted);
    } else {
      give_attributes(folder.live, wanted, present);
    }
    if (!has_access && volume_below_.contains(folder.live)) {
      done_.notes.push_back("A folder above the volume /" + volume_below_.at(folder.live) +
                            " keeps its present owner, mode and attributes: change those by hand.");
    }
    done_.mended += present && !changed_.contains(folder.live);
    return end_step();
  }

  // `present` is null for a copy, which has its lists and extended attributes.
  void give_attributes(Ino ino, const Inode& wanted, const Inode* present) {
    if (present && wanted_.xattrs_of(wanted) != present_.xattrs_of(*present))
      add({.verb = Verb::set_xattrs, .ino = ino, .data = wanted_.xattrs_of(wanted)}, wanted);
    for (const ListKind kind : kListKinds) {
      if (present && wanted_.list_of(wanted, kind) != present_.list_of(*present, kind))
        add(setting_of_list(ino, kind, wanted_.list_of(wanted, kind)), wanted);
    }
    add({.verb = Verb::set_attributes,
         .flags = Mutation::kSetAll,
         .ino = ino,
         .mode = wanted.mode & 07777,
         .uid = wanted.uid,
         .gid = wanted.gid,
         .atime = wanted.atime,
         .mtime = wanted.mtime},
        wanted);
  }

  static bool has_same_bytes(const Inode& one, const Inode& other) {
    return (one.mode & S_IFMT) == (other.mode & S_IFMT) && one.size == other.size &&
           one.content == other.content;
  }

  bool has_same_access(const Inode& wanted, const Inode& present) const {
    return wanted.mode == present.mode && wanted.uid == present.uid && wanted.gid == present.gid &&
           wanted_.xattrs_of(wanted) == present_.xattrs_of(present) &&
           std::ranges::all_of(kListKinds, [&](ListKind kind) {
             return wanted_.list_of(wanted, kind) == present_.list_of(present, kind);
           });
  }

  void add(Mutation mutation, const Inode& file) {
    mutation.time = wall_time().count();
    link_.add(mutation, file);
  }

  // A batch ends only here, so nobody finds a file missing that both states have.
  Status end_step() {
    constexpr size_t kMostCopiedXattrs = 64;  // they cost the servers work, and the batch no bytes
    if (!link_.batch_is_full() && copied_xattrs_ < kMostCopiedXattrs) return {};
    copied_xattrs_ = 0;
    return link_.send_batch();
  }

  client::DirectLink& link_;
  const FrozenTree &wanted_, &present_;
  RolledBack& done_;
  std::map<Ino, std::string> volume_below_;  // the path of one, for each folder that has any
  std::set<std::pair<Ino, std::string>> junctions_;  // the names of volumes' roots
  std::vector<Folder> folders_;                      // of the wanted tree, breadth first
  std::unordered_map<Ino, Ino> stands_for_;          // for each wanted file with several names
  std::set<Ino> kept_;                               // live files with several names
  std::set<Ino> changed_;                            // live folders, in their names
  uint64_t next_number_ = 0;
  size_t copied_xattrs_ = 0;
};

}  // namespace

Status roll_back(client::DirectLink& link, const VolumeTable& table, const VolumeSnapshot& wanted,
                 const VolumeSnapshot& present, RolledBack& done) {
  const Ino root = link.welcome().root.ino;
  FrozenTree wanted_tree(in_slot(wanted.slot, root)), present_tree(in_slot(present.slot, root));
  AHEAD_TRY(wanted_tree.fetch(link));
  AHEAD_TRY(present_tree.fetch(link));
  if (snapshot_id_of(*wanted_tree.inode(wanted_tree.top())) != wanted.id ||
      snapshot_id_of(*present_tree.inode(present_tree.top())) != present.id)
    return Error{ECANCELED, "the snapshot has just been deleted"};
  Status rolled = Rollback(link, table, wanted_tree, present_tree, done).run();
  // A wrong guess has no errno.
  const int code = rolled ? -1 : rolled.error().code;
  if (code == 0 || code == ENOENT || code == EEXIST || code == ENOTEMPTY || code == ESTALE)
    return Error{EAGAIN, "somebody is changing the volume"};
  return rolled;
}

}  // namespace ahead::tools

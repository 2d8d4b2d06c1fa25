// Restores one file or folder into a share that is in use. It is put together inside a hidden
// folder that only root can enter, and moved into place by the last batch.
#include "tools/backup/restore.h"

#include <iostream>

#include "base/log.h"
#include "tools/backup/restorer.h"
#include "tools/control/volumes.h"
#include "tools/transfer/fetched_tree.h"

namespace ahead::tools {
namespace {

constexpr std::string_view kItem = "item", kAbandonedItem = "abandoned";

bool is_at_or_below(const std::string& path, const std::string& above) {
  return above.empty() || path == above || path.starts_with(above + "/");
}

// A folder's pages come after its own name, so one pass finds it.
Result<Inode> find_in_volume(const BackupChain& backup, const BackupVolume& volume,
                             const std::string& path) {
  const auto names = names_on(path.substr(volume.path.size()));
  AHEAD_TRY(names);
  Inode found{.ino = volume.root};
  auto next = names->begin();
  const auto take = [&](const BackupPiece& piece) {
    for (const Names& page : piece.pages) {
      if (next == names->end() || page.folder != found.ino) continue;
      const auto name = std::ranges::find(page.names, *next, &Name::name);
      if (name != page.names.end()) found = {.ino = name->ino}, ++next;
    }
    const auto inode = std::ranges::find(piece.inodes, found.ino, &Inode::ino);
    if (inode != piece.inodes.end()) found = *inode;
    return Status();
  };
  AHEAD_TRY(backup.read_tree(take));
  if (next != names->end()) return Error{ENOENT, "the backup does not hold " + path};
  return found;
}

// An older snapshot of the volume above may have files where a volume is now.
Result<Inode> find_in_backup(const BackupChain& backup, const std::string& path) {
  const std::vector<BackupVolume>& volumes = backup.volumes();
  for (auto volume = volumes.rbegin(); volume != volumes.rend(); ++volume) {
    if (!is_at_or_below(path, volume->path)) continue;
    Result<Inode> found = find_in_volume(backup, *volume, path);
    if (found || found.error().code != ENOENT) return found;
  }
  return Error{ENOENT, "the backup does not hold " + path};
}

class PathRestore final : private MutationSink {
 public:
  PathRestore(client::DirectLink& link, Ino parent, const std::string& name)
      : link_(link),
        parent_(parent),
        name_(name),
        hidden_name_(unfinished_name(name, "restoring")) {}

  Result<uint64_t> run(const BackupChain& backup, const Inode& top) {
    AHEAD_TRY(remove_unfinished());
    const auto hidden = next_ino();
    AHEAD_TRY(hidden);
    AHEAD_TRY(link_.make(now({.verb = Verb::create,
                              .ino = *hidden,
                              .folder = parent_,
                              .name = hidden_name_,
                              .mode = S_IFDIR | 0700})));
    Restorer restorer(backup, *this);
    AHEAD_TRY(restorer.make_tree(*hidden, kItem, top));
    link_.add(now({.verb = Verb::rename,
                   .flags = Mutation::kNoReplace,
                   .folder = *hidden,
                   .name = kItem,
                   .to_folder = parent_,
                   .to_name = name_}));
    link_.add(removal_of_hidden());
    AHEAD_TRY(link_.save());
    return restorer.names();
  }

  Status remove_unfinished() {
    const auto left = look_up(link_, parent_, hidden_name_);
    AHEAD_TRY(left);
    if (left->ino == Ino::none) return {};
    // A user who may write to the parent can give that name to any folder of root's in it.
    const Error in_the_way{EEXIST, hidden_name_ + " is in the way"};
    if (!left->is_folder() || left->uid != 0 || (left->mode & 0777) != 0700) return in_the_way;
    const auto names = names_in(link_, left->ino);
    AHEAD_TRY(names);
    for (const Name& one : *names) {
      if (one.name != kItem && one.name != kAbandonedItem) return in_the_way;
    }
    // Its maker may still be running. Taking its item away first keeps it from ever moving a tree
    // into place that has lost some of its files.
    const auto item = look_up(link_, left->ino, std::string(kItem));
    AHEAD_TRY(item);
    if (item->ino != Ino::none) {
      AHEAD_TRY(link_.make(now({.verb = Verb::rename,
                                .folder = left->ino,
                                .name = kItem,
                                .to_folder = left->ino,
                                .to_name = kAbandonedItem})));
      AHEAD_TRY(link_.save());
    }
    FetchedTree tree(left->ino);
    AHEAD_TRY(link_.ask(tree.question(),
                        [&](Reply reply, bool) { return tree.take(std::move(reply)), Status(); }));
    AHEAD_TRY(tree.remove_all(
        [this](const Mutation& removal, const Inode& file) { return make(now(removal), file); }));
    return link_.make(removal_of_hidden());
  }

 private:
  static Mutation now(Mutation mutation) {
    mutation.time = wall_time().count();
    return mutation;
  }
  Mutation removal_of_hidden() const {
    return now({.verb = Verb::remove,
                .flags = Mutation::kFolder,
                .folder = parent_,
                .name = hidden_name_});
  }

  Result<Ino> next_ino() override {
    if (next_number_ % lease_size_in(volume_of(parent_)) == 0) {
      const auto lease = link_.lease();
      AHEAD_TRY(lease);
      next_number_ = static_cast<uint64_t>(*lease);
    }
    return in_volume(volume_of(parent_), next_number_++);
  }
  Status make(const Mutation& mutation, const Inode& file) override {
    return link_.make(mutation, file);
  }

  client::DirectLink& link_;
  const Ino parent_;
  const std::string name_, hidden_name_;
  uint64_t next_number_ = 0;
};

}  // namespace

Result<uint64_t> restore_path(const Arguments& arguments, BackupChain& backup) {
  const auto from = names_on(arguments.text("--path"));
  AHEAD_TRY(from);
  const auto to = arguments.has("--to") ? names_on(arguments.text("--to")) : from;
  AHEAD_TRY(to);
  const std::string path = joined(*from), place = "/" + joined(*to);
  const Error exists{EEXIST, place + " exists, and was left as it is: give --to another name"};
  if (to->empty()) return exists;
  // A mistyped path should not take as long to refuse as the backup takes to read.
  AHEAD_TRY(find_in_backup(backup, path));
  auto link = reach_as_administrator(arguments);
  AHEAD_TRY(link);
  const auto folder = look_up_folder(**link, std::span(*to).first(to->size() - 1));
  AHEAD_TRY(folder);
  const auto occupant = look_up(**link, folder->ino, to->back());
  AHEAD_TRY(occupant);
  if (occupant->ino != Ino::none) return exists;

  AHEAD_TRY(backup.verify());
  const auto top = find_in_backup(backup, path);
  AHEAD_TRY(top);
  link = reach_as_administrator(arguments, volume_of(folder->ino));
  AHEAD_TRY(link);
  auto restored = PathRestore(**link, folder->ino, to->back()).run(backup, *top);
  if (!restored) {
    return Error{restored.error().code, restored.error().message + "; run it again, or remove " +
                                            unfinished_name(to->back(), "restoring") + " beside " +
                                            place};
  }
  for (const BackupVolume& volume : backup.volumes()) {
    if (volume.path != path && is_at_or_below(volume.path, path))
      std::cerr << "Left out /" << volume.path << ", which is another volume." << std::endl;
  }
  return restored;
}

}  // namespace ahead::tools

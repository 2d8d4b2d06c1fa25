#include "tools/transfer/share_tree.h"

#include <dirent.h>

#include <algorithm>

#include "fs/blocks.h"
#include "fs/cached_xattrs.h"
#include "fs/content/draft.h"
#include "fs/content/walk.h"

namespace ahead::tools {
namespace {

constexpr uint64_t kPieceBytes = kMiB;     // of one Want: the daemon asks for no more at once
constexpr uint64_t kLeastCost = 8 * kKiB;  // so that small files, too, fill the window

Error about(const std::string& path, const Error& error) {
  return error.code == kTransferBroken ? error : Error{error.code, path + ": " + error.message};
}

Want content_of(const Inode& file, uint64_t offset, uint64_t length) {
  return {.kind = Want::Kind::content,
          .ino = file.ino,
          .root = file.content,
          .size = file.size,
          .offset = offset,
          .length = std::min(length, file.size - offset)};
}

std::shared_ptr<const Way> way_into(const TreeEntry& folder, std::string_view name,
                                    const Inode& inode) {
  if (!inode.is_folder()) return folder.way;
  if (is_volume_root(inode.ino)) return nullptr;
  return std::make_shared<Way>(Way{folder.inode.ino, std::string(name), inode.ino, folder.way});
}

Result<std::shared_ptr<const Way>> find_way(const std::filesystem::path& path, Ino ino) {
  if (ino == Ino::root || is_volume_root(ino) || in_snapshot(ino))
    return std::shared_ptr<const Way>();
  const Result<PlaceOnShare> above = find_on_share(path.parent_path());
  AHEAD_TRY(above);
  const Result<std::shared_ptr<const Way>> before = find_way(path.parent_path(), above->ino);
  AHEAD_TRY(before);
  return std::make_shared<const Way>(Way{above->ino, path.filename(), ino, *before});
}

}  // namespace

Result<std::unique_ptr<ShareTree>> ShareTree::open(const std::string& path, std::string command) {
  std::filesystem::path existing = path;
  Result<PlaceOnShare> place = find_on_share(path);
  while (!place && place.error().code == ENOENT && existing.has_relative_path())
    place = find_on_share(existing = existing.parent_path());
  AHEAD_TRY(place);
  const std::string folder = path.substr(std::min(path.size(), place->mount_point.size() + 1));
  auto conveyor =
      Conveyor::open(place->client_folder, {.folder = folder, .command = std::move(command)});
  AHEAD_TRY(conveyor);
  return std::unique_ptr<ShareTree>(new ShareTree(path, place->mount_point, std::move(*conveyor)));
}

Status ShareTree::fetch(Want want, const std::string& path) {
  const Status supplied = conveyor_->await(conveyor_->ask(std::move(want)));
  return supplied ? supplied : about(path, supplied.error());
}

std::optional<AccessLists> ShareTree::cached_lists(const Inode& inode) {
  AccessLists lists;
  for (const ListKind kind : kListKinds) {
    if (!inode.has_list(kind)) continue;
    std::optional<std::string> list = conveyor_->chunk(name_of_list(inode, kind));
    if (!list) return std::nullopt;
    lists[kind] = std::move(*list);
  }
  return lists;
}

Result<TreeEntry> ShareTree::entry_of(Ino ino, std::string path) {
  constexpr int kTries = 20;
  for (int tries = 0; tries < kTries; tries++) {
    Inode inode;
    while (!conveyor_->cache().find_inode(ino, inode)) {
      AHEAD_TRY(fetch({.kind = Want::Kind::inode, .ino = ino}, path));
    }
    if (std::optional<AccessLists> lists = cached_lists(inode))
      return TreeEntry{.path = std::move(path),
                       .inode = inode,
                       .device = static_cast<dev_t>(volume_of(ino)),
                       .lists = std::move(*lists)};
    AHEAD_TRY(fetch({.kind = Want::Kind::inode, .fresh = true, .ino = ino}, path));
  }
  return Error{ENOSPC, path + ": the cache has no room for its access list"};
}

Result<TreeEntry> ShareTree::top() {
  const Result<PlaceOnShare> place = find_on_share(path_);
  AHEAD_TRY(place);
  AHEAD_TRY(conveyor_->report_read_of_tree(place->ino));
  AHEAD_TRY(fetch({.kind = Want::Kind::inode, .fresh = true, .ino = place->ino}, path_));
  Result<TreeEntry> entry = entry_of(place->ino, path_);
  if (entry) AHEAD_TRY(assign(entry->way, find_way(path_, place->ino)));
  return entry;
}

std::vector<Result<TreeEntry>> ShareTree::look_again(std::span<const TreeEntry> entries) {
  std::vector<Ino> inos;
  for (const TreeEntry& entry : entries) inos.push_back(entry.inode.ino);
  const auto refused = conveyor_->refresh(inos);
  if (!refused) return {entries.size(), refused.error()};
  std::vector<Result<TreeEntry>> looks;
  for (const TreeEntry& entry : entries) {
    const Ino ino = entry.inode.ino;
    looks.push_back(refused->contains(ino) ? about(entry.path, refused->at(ino))
                                           : entry_of(ino, entry.path));
  }
  return looks;
}

std::vector<Result<TreeEntries>> ShareTree::list(std::span<const TreeEntry> folders) {
  std::vector<uint64_t> tickets;
  for (const TreeEntry& folder : folders) {
    tickets.push_back(
        conveyor_->ask({.kind = Want::Kind::listing, .fresh = true, .ino = folder.inode.ino}));
  }
  std::vector<Result<TreeEntries>> listings;
  for (const TreeEntry& folder : folders) {
    const Status supplied = conveyor_->await(tickets[listings.size()]);
    listings.push_back(supplied ? cached_listing(folder) : about(folder.path, supplied.error()));
  }
  if (const Status added = add_inodes(folders, listings); !added)
    std::ranges::fill(listings, Result<TreeEntries>(added.error()));
  return listings;
}

// A listing brings no inode from a folder that cannot be searched, none of another volume, and none
// in a snapshot that is closed to the user today. What the cache has of those may be of any age.
Status ShareTree::add_inodes(std::span<const TreeEntry> folders,
                             std::span<Result<TreeEntries>> listings) {
  std::vector<Ino> doubtful;
  for (size_t i = 0; i < folders.size(); i++) {
    if (!listings[i]) continue;
    Inode folder;
    const bool is_searchable =
        conveyor_->cache().find_inode(folders[i].inode.ino, folder) && user().may(X_OK, folder);
    const bool are_all_brought = is_searchable && (!in_snapshot(folder.ino) || user().is_root());
    for (const TreeEntry& entry : *listings[i]) {
      if (!are_all_brought || is_volume_root(entry.inode.ino)) doubtful.push_back(entry.inode.ino);
    }
  }
  const auto refused = conveyor_->refresh(doubtful);
  AHEAD_TRY(refused);
  for (Result<TreeEntries>& listing : listings) {
    if (!listing) continue;
    for (TreeEntry& entry : *listing) {
      std::shared_ptr<const Way> way = entry.way;
      entry.reached = refused->contains(entry.inode.ino)
                          ? about(entry.path, refused->at(entry.inode.ino))
                          : assign(entry, entry_of(entry.inode.ino, entry.path));
      entry.way = std::move(way);
    }
  }
  return {};
}

Result<TreeEntries> ShareTree::cached_listing(const TreeEntry& folder) {
  std::vector<char> names;
  for (bool fitted = false; !fitted;) {
    if (const std::optional<Listing> listing = conveyor_->cache().list(folder.inode.ino, names)) {
      fitted = listing->bytes <= names.size();
      names.resize(listing->bytes);
    } else {
      AHEAD_TRY(fetch({.kind = Want::Kind::listing, .ino = folder.inode.ino}, folder.path));
    }
  }
  TreeEntries entries;
  for (size_t at = 0; at < names.size();) {
    const auto& listed = *reinterpret_cast<const ListedName*>(&names[at]);
    at += listed.bytes();
    if (is_snapshots_folder(listed.ino)) continue;
    entries.push_back({folder.path_of(listed.name()),
                       {.ino = listed.ino, .mode = DTTOIF(uint32_t{listed.type})}});
    entries.back().way = way_into(folder, listed.name(), entries.back().inode);
    if (!is_volume_root(listed.ino)) continue;
    volumes_.insert(entries.back().path);
    AHEAD_TRY(conveyor_->report_read_of_tree(listed.ino));
  }
  return entries;
}

Result<std::string> ShareTree::chunk(const TreeEntry& file, const Hash& hash, uint64_t offset) {
  for (int attempt = 0; attempt < 3; attempt++) {
    if (std::optional<std::string> bytes = conveyor_->chunk(hash)) return std::move(*bytes);
    AHEAD_TRY(fetch(content_of(file.inode, offset, kPieceBytes), file.path));
  }
  return Error{ESTALE, file.path + ": it changed while it was read"};
}

Result<Hash> ShareTree::root_of(const TreeEntry& file, uint64_t length) {
  if (file.inode.content == kHiddenContent) return about(file.path, {EACCES, strerror(EACCES)});
  if (length == file.inode.size) return file.inode.content;
  Draft start(file.inode.content, file.inode.size);
  start.resize(length);
  return start.finish([&](const Hash& hash) { return chunk(file, hash, length - 1); },
                      [](auto&&...) {});
}

void ShareTree::expect(const TreeEntry& file, uint64_t from) {
  if (from < file.inode.size) expected_.push_back({file.inode, from});
}

// Keeps the window of wants full, and waits for the one that brings `offset`.
Status ShareTree::catch_up(Ino ino, uint64_t offset) {
  for (;;) {
    while (!expected_.empty() && asked_cost_ < kTransferWindowBytes) {
      auto& [file, from] = expected_.front();
      const Want want = content_of(file, from, kPieceBytes);
      from += want.length;
      asked_.push_back({conveyor_->ask(want), file.ino, from, std::max(want.length, kLeastCost)});
      asked_cost_ += asked_.back().cost;
      if (from == file.size) expected_.pop_front();
    }
    if (asked_.empty()) return {};
    Asked& next = asked_.front();
    if (next.ino == ino && offset < next.end) {
      return next.ticket ? conveyor_->await(std::exchange(next.ticket, 0)) : Status();
    }
    conveyor_->dismiss(next.ticket);
    asked_cost_ -= next.cost;
    asked_.pop_front();
  }
}

Status ShareTree::read(const TreeEntry& file, uint64_t from, const ByteSink& sink) {
  TreeWalk walk(file.inode.content, file.inode.size, from);
  while (const std::optional<TreeNode> node = walk.next()) {
    const uint64_t offset = std::max(from, node->offset);
    const Status arrived = catch_up(file.inode.ino, offset);
    if (!arrived) return about(file.path, arrived.error());
    const Result<std::string> bytes = chunk(file, node->hash, offset);
    AHEAD_TRY(bytes);
    if (node->height > 0) {
      walk.enter(*node, *bytes);
    } else if (offset - node->offset < bytes->size()) {
      AHEAD_TRY(sink(offset, std::string_view(*bytes).substr(offset - node->offset)));
    }
  }
  return {};
}

Result<std::string> ShareTree::target_of(const TreeEntry& symlink) {
  return chunk(symlink, symlink.inode.content, 0);
}

std::string ShareTree::route_to(const TreeEntry& entry) const {
  return mount_point_ + "/" + kByInodeFolder + "/" + std::to_string(uint64_t(entry.inode.ino));
}

Result<Xattrs> ShareTree::xattrs_of(const TreeEntry& entry) {
  return read_xattrs(entry, route_to(entry));
}

Status ShareTree::change(const Mutation& mutation, const TreeEntry& place, const std::string& path,
                         const Inode& file, std::optional<Guess> condition) {
  std::vector<Guess> conditions;
  for (const Way* way = place.way.get(); way; way = way->before.get())
    conditions.push_back({Aspect::name, way->folder, way->name, uint64_t(way->leads_to)});
  if (condition) conditions.push_back(*condition);
  return conveyor_->add(mutation, path, file, conditions);
}

// Only an unfinished file is written to. Another run may have taken it for its own, and finished
// it.
Status ShareTree::change(const Mutation& mutation, const TreeEntry& entry) {
  const Inode& inode = entry.inode;
  std::optional<Guess> rights;
  if (std::exchange(insisted_on_, Ino::none) == inode.ino || mutation.changes_bytes())
    rights = {
        .aspect = Aspect::access, .ino = inode.ino, .value = version_of(inode, Aspect::access)};
  return change(mutation, entry, entry.path, inode, rights);
}

// This run may have changed a folder's version itself.
Status ShareTree::insist_on_rights(const TreeEntry& entry) {
  if (entry.inode.is_folder()) return Tree::insist_on_rights(entry);
  insisted_on_ = entry.inode.ino;
  return {};
}

Result<TreeEntry> ShareTree::create(const TreeEntry& folder, std::string_view name, uint32_t mode,
                                    std::string_view target) {
  const Result<Ino> ino = conveyor_->new_ino(folder.inode.ino);
  AHEAD_TRY(ino);
  TreeEntry entry = {folder.path_of(name),
                     {.ino = *ino, .mode = mode, .uid = user().uid, .gid = user().gid},
                     folder.device};
  entry.way = way_into(folder, name, entry.inode);
  AHEAD_TRY(change({.verb = Verb::create,
                    .flags = Mutation::kInheritsNoList,
                    .ino = *ino,
                    .folder = folder.inode.ino,
                    .name = name,
                    .mode = mode,
                    .data = target},
                   folder, entry.path, {}));
  return entry;
}

Status ShareTree::link(const TreeEntry& folder, std::string_view name, const TreeEntry& file) {
  return change(
      {.verb = Verb::link, .ino = file.inode.ino, .folder = folder.inode.ino, .name = name}, folder,
      folder.path_of(name), file.inode);
}

Status ShareTree::remove(const TreeEntry& folder, const TreeEntry& file) {
  return change({.verb = Verb::remove,
                 .flags = file.inode.is_folder() ? Mutation::kFolder : 0U,
                 .folder = folder.inode.ino,
                 .name = file.name()},
                folder, file.path, file.inode);
}

Status ShareTree::rename(const TreeEntry& folder, const TreeEntry& file, const TreeEntry& old) {
  std::optional<Guess> is_there;
  if (replaces_an_attempt(file, old))
    is_there = {Aspect::name, folder.inode.ino, old.name(), uint64_t(old.inode.ino)};
  return change({.verb = Verb::rename,
                 .folder = folder.inode.ino,
                 .name = file.name(),
                 .to_folder = folder.inode.ino,
                 .to_name = old.name()},
                folder, old.path, std::ranges::max(file.inode, old.inode, {}, &Inode::links),
                is_there);
}

Status ShareTree::write(const TreeEntry& file, uint64_t offset, std::string_view bytes) {
  return change({.verb = Verb::write, .ino = file.inode.ino, .offset = offset, .data = bytes},
                file);
}

Status ShareTree::resize(const TreeEntry& file, uint64_t size) {
  return change({.verb = Verb::resize, .ino = file.inode.ino, .offset = size}, file);
}

// Such a folder's owner, mode, lists and xattrs can change only through the mount, which has the
// volumes below it agree. Any folder that was there before may have one where no listing went.
bool ShareTree::may_be_above_a_volume(const TreeEntry& entry) const {
  if (!entry.inode.is_folder()) return false;
  const auto below = volumes_.lower_bound(entry.path_of(""));
  return !is_unfinished(entry.inode) || (below != volumes_.end() && is_within(*below, entry.path));
}

Status ShareTree::set_xattrs(const TreeEntry& entry, const Xattrs& xattrs) {
  const std::string bytes = encode_xattrs(xattrs);
  if (bytes.size() > kMaxXattrBytes) return Error{ENOSPC, entry.path + ": too many xattrs"};
  if (may_be_above_a_volume(entry)) {
    AHEAD_TRY(conveyor_->save());
    return write_xattrs(entry, route_to(entry), xattrs);
  }
  return change({.verb = Verb::set_xattrs, .ino = entry.inode.ino, .data = bytes}, entry);
}

bool ShareTree::keeps_lists(const TreeEntry& entry) {
  const auto known = keeps_lists_.find(volume_of(entry.inode.ino));
  return known == keeps_lists_.end() || known->second;
}

// A volume's first list goes through the mount, since its servers may be too old for lists, and a
// refusal would end the conveyor.
Status ShareTree::set_list(const TreeEntry& entry, ListKind kind, std::string_view list) {
  const Inode& inode = entry.inode;
  const VolumeId volume = volume_of(inode.ino);
  if (keeps_lists_.contains(volume) && !may_be_above_a_volume(entry))
    return change(setting_of_list(inode.ino, kind, list), entry);
  AHEAD_TRY(conveyor_->save());
  if (std::exchange(insisted_on_, Ino::none) == inode.ino) AHEAD_TRY(Tree::insist_on_rights(entry));
  Status written = write_list(entry, route_to(entry), kind, list);
  if (written || written.error().code == EOPNOTSUPP) keeps_lists_[volume] = bool(written);
  return written;
}

Status ShareTree::set_attributes(const TreeEntry& entry, const Inode& like) {
  const Inode& now = entry.inode;
  const bool is_wall = may_be_above_a_volume(entry);
  // Which group a new symlink has got is not known.
  const bool keeps_rights =
      have_same_owner_and_mode(now, like) && !now.is_symlink() && !is_unfinished(now);
  if (is_wall && !keeps_rights) {
    AHEAD_TRY(conveyor_->save());
    AHEAD_TRY(write_owner_and_mode(entry, route_to(entry), like));
  }
  return change({.verb = Verb::set_attributes,
                 .flags = is_wall || keeps_rights ? Mutation::kSetAtime | Mutation::kSetMtime
                                                  : uint32_t{Mutation::kSetAll},
                 .ino = entry.inode.ino,
                 .mode = like.mode,
                 .uid = like.uid,
                 .gid = like.gid,
                 .atime = like.atime,
                 .mtime = like.mtime},
                entry);
}

}  // namespace ahead::tools

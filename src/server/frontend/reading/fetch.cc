#include "server/frontend/reading/fetch.h"
#include "server/store/leased_files.h"

#include <dirent.h>
#include <unistd.h>

#include "base/log.h"
#include "fs/blocks.h"
#include "server/store/closes.h"
#include "wire/content/bundle.h"
#include "wire/protocol/xattrs.h"

namespace ahead::server {
namespace {

constexpr size_t kPageNames = 64;
constexpr size_t kInodeBytes = 90;  // about, when encoded
constexpr size_t kMostRemembered = 64 * 1024;

}  // namespace

Fetch::Fetch(const State& state, const Identity& user, Handles& handles,
             const Request::Question& question, bool with_office_keys)
    : state_(state),
      user_(user),
      handles_(handles),
      reach_(user_, handles, [this](Ino ino) { return folder_row(ino); }) {
  handles_.load_secret(state_);
  if (const auto share = with_office_keys ? state_.get(share_key()) : std::nullopt) {
    audiences_.emplace(*share, user_, [this](Ino ino) { return folder_row(ino); });
  }
  std::visit([this](const auto& asked) { begin(asked); }, question);
}

void Fetch::begin(const FetchInodes& question) {
  content_up_to_ = question.content_up_to;
  with_closes_ = question.with_closes;
  inos_.assign(question.inos.begin(), question.inos.end());
}

void Fetch::begin(const FetchPath& question) {
  content_up_to_ = question.content_up_to;
  if (question.names.size() > kMaxPath) return refuse(EINVAL);
  auto at = open(question.folder);
  if (at && !at->inode.is_folder()) reply_.error = ENOTDIR;
  for (const std::string& name : question.names) {
    if (!at || !at->inode.is_folder()) return;
    if (!may(user_, X_OK, *at)) return refuse(EACCES);
    if (name.size() > kMaxName) return refuse(ENAMETOOLONG);
    const NameRow found = state_.get(name_key(at->inode.ino, name)).value_or(NameRow{});
    reply_.facts.names.push_back({.folder = at->inode.ino,
                                  .kind = Names::Kind::some,
                                  .version = at->inode.content_version,
                                  .names = {{name, found.ino, found.type}}});
    if (is_volume_root(found.ino)) return stop_at_volume(found.ino);
    const Passage passage = passage_through(user_, *at);
    at = found.ino == Ino::none ? std::nullopt : state_.get(inode_key(found.ino));
    if (!at) return;
    if (reach_.is_walled_off(*at)) return refuse(EACCES);
    if (passage == Passage::search_only) handles_.add(at->inode.ino, at->inode.version);
    if (&name == &question.names.back()) return tell_with_content(*at);
    tell(*at);
  }
}

// The client goes on with the other volume's servers. A volume's root never leaves its folder, so a
// handle of any version shows that its holder has known its name there.
void Fetch::stop_at_volume(Ino root) {
  Inode inode{.ino = root};
  handles_.sign({&inode, 1});
  reply_.junction = SignedHandle{root, inode.version, inode.signature};
}

void Fetch::begin(const FetchListing& question) {
  content_up_to_ = question.content_up_to;
  const auto row = open(question.folder);
  if (!row) return;
  if (!row->inode.is_folder()) return refuse(ENOTDIR);
  if (!may(user_, R_OK, *row)) return refuse(EACCES);
  list(*row);
}

void Fetch::begin(const FetchTree& question) {
  content_up_to_ = question.content_up_to;
  budget_ = question.budget;
  descends_ = true;
  unvisited_.assign(question.folders.begin(), question.folders.end());
  digests_ = question.digests;
}

void Fetch::begin(const FetchContent& question) {
  const auto row = open(question.ino);
  if (!row) return;
  const Inode& inode = row->inode;
  if (!may_read_content(user_, *row)) return refuse(EACCES);
  if (question.ranges.size() > kMaxRanges) return refuse(EINVAL);
  offer_to_office(*row);
  // The client cannot have the index of a root that is new to it.
  const bool needs_index =
      inode.content != question.root && question.parts == FetchContent::Parts::leaves;
  for (const ByteRange& range : question.ranges) {
    walks_.push_back({TreeWalk(inode.content, inode.size, range.offset, range.length),
                      needs_index ? FetchContent::Parts::all : question.parts});
  }
}

void Fetch::begin(const FetchXattrs& question) {
  const auto row = open(question.ino);
  if (!row) return;
  const bool allowed = user_.owns(row->inode) || may(user_, R_OK, *row);
  if (!allowed && !question.only_names) return refuse(EACCES);
  auto xattrs = state_.get(xattrs_key(question.ino));
  if (!xattrs) return;
  if (!question.only_names) return void(reply_.xattrs = std::move(xattrs->bytes));
  const Result<Xattrs> all = decode_xattrs(xattrs->bytes);
  if (!all) return refuse(all.error().code);
  for (const Xattr& xattr : *all) reply_.xattr_names.push_back(xattr.name);
}

void Fetch::begin(const FetchOutline& question) {
  if (!handles_.are_a_gateways()) return refuse(EACCES);
  const auto row = state_.get(inode_key(question.ino));
  if (!row || slot_of(question.ino) == SnapshotSlot::remains) return refuse(ESTALE);
  reply_.outline = row->inode;
  reply_.outline->content = {};
}

void Fetch::begin(const FetchBackup& question) {
  if (!user_.is_root()) return refuse(EACCES);
  const Ino top = question.top == Ino::none ? state_.root() : question.top;
  begin(FetchTree{{top}, question.without_content ? 0 : UINT64_MAX, UINT64_MAX});
  everything_ = true;
  refuses_lists_ = !question.keeps_lists;
  if (auto changes = question.since ? Difference::of(state_, top, *question.since) : std::nullopt) {
    difference_ = std::make_unique<Difference>(std::move(*changes));
    unvisited_.clear();
  }
}

void Fetch::begin(const ListRevocations& question) {
  if (!user_.is_root()) return refuse(EACCES);
  reply_.awaits_revocations = state_.get(share_key()).value_or(ShareRow{}).awaits_revocations;
  state_.scan(prefix_of(Table::revoked), {}, [this](auto key, auto value) {
    reply_.revocations.push_back(revocation_in(key, value));
    return true;
  });
  if (question.rolls_with.empty()) return;
  state_.scan(prefix_of(Table::host_rolls), {}, [&](auto, auto value) {
    std::optional<HostRoll> roll = state_.parse<HostRoll>(value);
    if (!roll) return refuse(EIO), false;
    std::erase_if(roll->users, [&](const HostUser& user) {
      return std::ranges::count(question.rolls_with, user.uid) == 0;
    });
    if (!roll->users.empty()) reply_.rolls.push_back(*std::move(roll));
    return true;
  });
}

void Fetch::begin(const ListLosses& question) {
  if (!user_.is_root()) return refuse(EACCES);
  size_t bytes = 0;
  state_.scan(prefix_of(Table::losses), losses_key(question.from_uid), [&](auto, auto value) {
    if (auto losses = state_.parse<Losses>(value)) reply_.losses.push_back(*std::move(losses));
    return (bytes += value.size()) < kReplyTargetBytes;
  });
}

void Fetch::begin(const FetchVersions& question) {
  const size_t most_folders = question.files.empty() ? kMaxFoldersWantedAtOnce : 1;
  if (question.folders.size() > most_folders || question.files.size() > kMaxFilesWantedAtOnce)
    return refuse(EINVAL);
  leased_files_ = question.files;
  leases_linked_files_ = question.with_linked_files;
  leased_.assign(question.folders.begin(), question.folders.end());
  session_ = question.session;
}

Reply Fetch::next() {
  bool more = true;
  // Only a listing that is whole within one Reply can become a Digest.
  const auto target = [&] { return (digests_ && listing_ ? 8 : 1) * kReplyTargetBytes; };
  while (more && reply_bytes_ < target())
    more = state_.sound() && step() && reply_.error != EOPNOTSUPP;
  read_wanted_chunks();
  handles_.sign(reply_.facts.inodes);
  for (const Names& names : reply_.facts.names) tell_office_key(names.folder);
  if (digests_) reply_.digests = take_digests(reply_.facts, reply_.office_keys);
  office_key_of_.clear();
  reply_.more = more;
  reply_.is_difference = difference_ != nullptr;
  if (!more) {
    reply_.unvisited.assign(unvisited_.begin(), unvisited_.end());
    if (missed_any_ && !found_any_) reply_.error = walled_any_ ? EACCES : ESTALE;
  }
  if (sent_.size() > kMostRemembered) sent_.clear();
  folders_.clear();
  reply_bytes_ = 0;
  return std::exchange(reply_, {});
}

bool Fetch::step() {
  if (!walks_.empty()) {
    step_walk();
    return true;
  }
  if (listing_) {
    step_listing();
    return true;
  }
  if (difference_ && !difference_->is_done()) {
    step_difference();
    return true;
  }
  if (!inos_.empty()) {
    step_inodes();
    return true;
  }
  if (!leased_.empty()) {
    step_versions();
    return true;
  }
  return step_tree();
}

void Fetch::step_difference() {
  const std::optional<InodeRow> row = difference_->next();
  if (!row) return count(kKiB);  // so that a long search still ends its Reply some day
  tell_with_content(*row);
  if (!row->inode.is_folder()) return;
  list(*row);
  listing_->searchable = false;  // those of its inodes that have changed come by themselves
}

void Fetch::step_versions() {
  constexpr size_t kVersionsBytes = 12;
  const auto [ino, cover] = leased_.front();
  leased_.pop_front();
  count(kVersionsBytes);
  const InodeRow* const row = folder_row(ino);
  if (!row || !reach_.searches(*row) || !may(user_, R_OK, *row)) return;
  FolderVersions& versions =
      reply_.versions.emplace_back(InodeVersions::of(judged_for(user_, *row)));
  if (cover != Cover::files) return;
  std::vector<Ino> files = std::exchange(leased_files_, {});
  std::erase_if(files, [&](Ino file) {
    return volume_of(file) != volume_of(row->inode.ino) || in_snapshot(file);
  });
  if (files.empty() && row->inode.size <= kMaxLeasedFilesInFolder) {
    state_.scan(name_key(ino, ""), {}, [&](auto, auto value) {
      const NameRow name = state_.parse<NameRow>(value).value_or(NameRow{});
      if (name.type != DT_DIR) files.push_back(name.ino);
      return true;
    });
  }
  std::ranges::sort(files);  // so that they compress well
  count(files.size() * kVersionsBytes);
  for (const auto& file : load(files)) {
    if (file && is_leased_with(*file, ino) && (file->inode.links == 1 || leases_linked_files_) &&
        !is_private_to_another(*file))
      versions.files.push_back(InodeVersions::of(judged_for(user_, *file)));
  }
}

// Its job changes it without recalling anything.
bool Fetch::is_private_to_another(const InodeRow& file) {
  if (file.private_to == StreamId{}) return false;
  const auto [known, is_new] = is_anothers_.try_emplace(file.private_to);
  if (const auto stream = is_new ? state_.get(stream_key(file.private_to)) : std::nullopt)
    known->second = stream->uid != user_.uid || stream->session != session_;
  return known->second;
}

void Fetch::step_walk() {
  using Parts = FetchContent::Parts;
  Walk& walk = walks_.front();
  const auto node = walk.tree.next();
  if (!node) return walks_.pop_front();
  const bool wanted = walk.parts != (node->height > 0 ? Parts::leaves : Parts::index) &&
                      sent_.insert(node->hash).second;
  reply_bytes_++;  // so that a step which sends nothing still ends its Reply some day
  if (!wanted && node->height == 0) return;
  auto bytes = node->height > 0 ? index_chunk(*node) : state_.chunk(node->hash);
  if (!bytes) return;
  if (node->height > 0) walk.tree.enter(*node, *bytes);
  if (!wanted) return;
  count(bytes->size());
  reply_.facts.chunks.push_back({node->kind, std::move(*bytes)});
}

// A client asks for each block as a range of its own, and each range is walked from the root. An
// index chunk of a file that has grown is a chain of patches, and takes a dozen look-ups.
Result<std::string> Fetch::index_chunk(const TreeNode& node) {
  auto& [hash, bytes] = last_index_[node.height];
  if (hash != node.hash) AHEAD_TRY(assign(bytes, state_.chunk(node.hash)));
  hash = node.hash;
  return bytes;
}

void Fetch::step_listing() {
  const Listing listing = *std::exchange(listing_, {});
  std::vector<Name> names;
  std::vector<Ino> children;
  state_.scan(name_key(listing.folder, ""), listing.from, [&](auto key, auto value) {
    if (names.size() == kPageNames) {
      listing_.emplace(listing).from = key;
      listing_->names_left -= kPageNames;
      return false;
    }
    const NameRow row = state_.parse<NameRow>(value).value_or(NameRow{});
    names.push_back({std::string(rest_of(key)), row.ino, row.type});
    return true;
  });
  // A folder in a snapshot counts `.snapshot` and the roots of other volumes, but shows neither.
  if (!listing_ && names.size() != listing.names_left && !is_frozen(listing.folder)) {
    state_.report_damage({EIO, concat("the store: folder ", uint64_t(listing.folder),
                                      " does not hold as many names as it counts")});
  }
  for (const Name& name : names) {
    count(name.name.size() + 6);
    if (!listing.searchable || is_volume_root(name.ino)) continue;
    children.push_back(name.ino);
    // A tree goes neither into `.snapshot`, nor from there into the snapshots.
    const bool is_below = name.type == DT_DIR && slot_of(name.ino) == slot_of(listing.folder);
    if (descends_ && is_below && (everything_ || unvisited_.size() < kMaxUnvisited)) {
      unvisited_.push_back(name.ino);
    }
  }

  std::vector<Names>& pages = reply_.facts.names;
  if (pages.empty() || pages.back().last_page) {
    pages.push_back({.folder = listing.folder,
                     .kind = Names::Kind::listing,
                     .version = listing.version,
                     .first_page = listing.from.empty()});
  }
  std::ranges::move(names, std::back_inserter(pages.back().names));
  pages.back().last_page = !listing_;
  for (const auto& row : load(children)) {
    if (row && !reach_.is_walled_off(*row)) tell_with_content(*row);
  }
}

void Fetch::step_inodes() {
  const auto end = inos_.begin() + std::min(inos_.size(), kPageNames);
  const std::vector<Ino> inos(inos_.begin(), end);
  inos_.erase(inos_.begin(), end);
  const auto rows = load(inos);
  for (size_t i = 0; i < inos.size(); i++) {
    if (rows[i] && reach_.reaches(*rows[i])) {
      found_any_ = true;
      tell_with_content(*rows[i]);
      if (with_closes_ && rows[i]->inode.is_file()) tell_close(*rows[i]);
      if (content_up_to_ > 0) offer_to_office(*rows[i]);
    } else {
      missed_any_ = true;
      // The user can see its name in the snapshot, so "Permission denied" tells nothing new.
      walled_any_ |= rows[i] && is_frozen(inos[i]) && reach_.way_to(*rows[i]) != Ino::none;
      reply_.facts.gone.push_back(inos[i]);
      count(sizeof(Ino));
    }
  }
}

bool Fetch::step_tree() {
  if (unvisited_.empty() || (found_any_ && spent_ >= budget_)) return false;
  const Ino ino = unvisited_.front();
  const InodeRow* const row = folder_row(ino);
  const bool reached = row && reach_.reaches(*row);
  const bool readable = reached && row->inode.is_folder() && may(user_, R_OK, *row);
  // A listing is sent whole, so a huge folder waits until it is asked for by itself.
  if (readable && found_any_ &&
      row->inode.size * kInodeBytes > std::max(budget_ - spent_, kReplyTargetBytes)) {
    return false;
  }
  unvisited_.pop_front();
  reply_bytes_ += sizeof ino;
  if (!reached) reply_.facts.gone.push_back(ino);
  if (reached) tell(*row);
  if (readable) list(*row);
  return true;
}

void Fetch::list(const InodeRow& row) {
  const Inode& folder = row.inode;
  found_any_ = true;
  listing_ = {folder.ino, folder.content_version, may(user_, X_OK, row), folder.size};
}

const InodeRow* Fetch::folder_row(Ino ino) {
  const auto [at, added] = folders_.try_emplace(ino);
  if (added) at->second = state_.get(inode_key(ino));
  return at->second ? &*at->second : nullptr;
}

std::vector<std::optional<InodeRow>> Fetch::load(const std::vector<Ino>& inos) const {
  std::vector<std::string> keys;
  for (const Ino ino : inos) keys.emplace_back(inode_key(ino));
  std::vector<std::optional<InodeRow>> rows;
  for (const auto& value : state_.read_many(keys)) {
    rows.push_back(value ? state_.parse<InodeRow>(*value) : std::nullopt);
  }
  return rows;
}

std::optional<InodeRow> Fetch::open(Ino ino) {
  auto row = state_.get(inode_key(ino));
  if (row && reach_.reaches(*row)) {
    tell(*row);
    return row;
  }
  reply_.error = ESTALE;
  reply_.facts.gone.push_back(ino);
  return std::nullopt;
}

void Fetch::tell(const InodeRow& row) {
  const Inode& inode = row.inode;
  reply_.facts.inodes.push_back(shown_to(user_, row));
  tell_lists(row, reply_.facts.lists);
  count(kInodeBytes + (row.lists ? row.lists->bytes() : 0));
  if (row.lists && refuses_lists_) refuse(EOPNOTSUPP);
  if (inode.is_symlink()) want_chunk(inode);
  if (!everything_ || !inode.has_xattrs) return;
  if (auto xattrs = state_.get(xattrs_key(inode.ino))) {
    count(xattrs->bytes.size());
    reply_.all_xattrs.push_back({inode.ino, std::move(xattrs->bytes)});
  }
}

void Fetch::tell_with_content(const InodeRow& row) {
  const Inode& inode = row.inode;
  tell(row);
  if (!inode.is_file() || inode.size > content_up_to_ || !may_read_content(user_, row)) return;
  if (spent_ >= budget_) return;
  if (inode.size <= kBlockBytes) return want_chunk(inode);
  walks_.push_back({TreeWalk(inode.content, inode.size)});
}

// A file that was closed elsewhere and then moved here gives this folder's watchers no close.
void Fetch::tell_close(const InodeRow& file) {
  const Inode& inode = file.inode;
  const std::optional<ClosesRow> row = state_.get(closes_key(inode.ino));
  const ClosesRow::Close* const close = row ? last_close_of(inode, *row) : nullptr;
  if (!close) return;
  const size_t before = reply_.closes.size();
  for (const Home& home : file.homes) {
    const InodeRow* const folder = folder_row(home.folder);
    if (file.named_at_in(home) <= close->version && folder && reach_.searches(*folder))
      reply_.closes.push_back({inode.ino, close->content, home.folder, close->time});
  }
  if (reply_.closes.size() == before)
    reply_.closes.push_back({inode.ino, close->content, inode.ino, close->time});
  count((reply_.closes.size() - before) * sizeof(ClosedFile));
}

OfficeKey* Fetch::tell_office_key(Ino folder) {
  if (!audiences_) return nullptr;
  if (!office_key_of_.contains(folder)) {
    std::optional<OfficeKey> key = audiences_->key_of(folder);
    if (!key) return nullptr;
    office_key_of_[folder] = reply_.office_keys.size();
    reply_.office_keys.push_back(std::move(*key));
  }
  return &reply_.office_keys[office_key_of_.at(folder)];
}

void Fetch::offer_to_office(const InodeRow& file) {
  const Inode& inode = file.inode;
  if (!audiences_ || !inode.is_file() || inode.links == 0) return;
  OfficeKey* const key = tell_office_key(reach_.way_to(file));
  if (key && key->covers(inode)) key->files.push_back(inode.ino);
}

void Fetch::want_chunk(const Inode& inode) {
  if (inode.content.empty() || !sent_.insert(inode.content).second) return;
  wanted_chunks_.push_back(inode.content);
  count(inode.size);
}

void Fetch::read_wanted_chunks() {
  std::vector<std::string> keys;
  for (const Hash& hash : wanted_chunks_) keys.push_back(chunk_key(hash));
  auto values = state_.read_many(keys);
  for (size_t i = 0; i < keys.size(); i++) {
    auto bytes = values[i] ? std::move(*values[i]) : state_.chunk(wanted_chunks_[i]);
    if (bytes) reply_.facts.chunks.push_back({ChunkKind::whole, std::move(*bytes)});
  }
  wanted_chunks_.clear();
}

}  // namespace ahead::server

#include "tools/backup/backup.h"

#include "fs/content/walk.h"

namespace ahead::tools {
namespace {

constexpr size_t kSmallFilesAtOnce = 4096;
constexpr uint64_t kWindowBytes = kGiB;  // of a large file, whose index is fetched in one go
static_assert(kWindowBytes / kBlockBytes <= kMaxRanges);

const Error kSnapshotGone = {ESTALE, "the snapshot has been deleted meanwhile"};

bool is_left_out(Ino ino, Ino top) {
  return is_snapshots_folder(ino) || (is_volume_root(ino) && ino != top);
}

}  // namespace

Status BackupMaker::build_on(const BackupChain& base) {
  is_incremental_ = true;
  const auto head = base.newest().first_piece();
  AHEAD_TRY(head);
  base_marks_ = head->marks;
  return base.skim([this](const BackupPiece& piece) {
    held_.insert(piece.hashes.begin(), piece.hashes.end());
    if (piece.hashes.empty()) {
      for (const std::string_view chunk : piece.chunks) held_.insert(hash_chunk(chunk));
    }
    for (const Inode& inode : piece.inodes) {
      if (inode.is_file() && inode.size > kBlockBytes) whole_trees_.insert(tree_of(inode));
    }
    return Status();
  });
}

Status BackupMaker::add_volume(client::DirectLink& servers, Ino top) {
  servers_ = &servers;
  top_ = top;
  fetches_content_later_ = is_incremental_ && in_snapshot(top);
  progress_.begin("backing up", {});
  const Status added = add_all_pieces();
  progress_.end();
  small_ = large_ = {};
  return added;
}

Status BackupMaker::add_all_pieces() {
  FetchBackup question{top_, fetches_content_later_, true};
  const auto base = std::ranges::find(base_marks_, live_of(top_), &BackupMark::root);
  if (base != base_marks_.end()) question.since = base->snapshot;
  bool has_top = false;
  const uint64_t start = writer_.bytes();
  AHEAD_TRY(servers_->ask(question, [&](Reply reply, bool restart) -> Status {
    if (restart) {
      AHEAD_TRY(writer_.rewind(start));
      progress_.begin("backing up again", {});
      small_ = large_ = {};
      has_top = false;
    }
    has_top |= reply.is_difference || !reply.facts.inodes.empty();
    return add_names(std::move(reply), writer_.bytes() == start);
  }));
  if (!has_top) return in_snapshot(top_) ? kSnapshotGone : Error{ENOENT, "the volume is lost"};
  for (std::span rest(small_); !rest.empty();) {
    const std::span part = rest.first(std::min(rest.size(), kSmallFilesAtOnce));
    AHEAD_TRY(add_small_files(part));
    rest = rest.subspan(part.size());
  }
  for (const Wanted& file : large_) {
    if (!whole_trees_.emplace(file.root.bytes, height_for(file.size)).second) continue;
    for (uint64_t offset = 0; offset < file.size;) AHEAD_TRY(add_window(file, offset));
  }
  return {};
}

// Inodes get their live numbers, so that a backup does not depend on which snapshot it came from.
Status BackupMaker::add_names(Reply reply, bool is_first) {
  BackupPiece piece;
  if (is_first && reply.is_difference) piece.begins_difference_of = live_of(top_);
  // A snapshot's root counts the name `.snapshot` too, though it does not list it.
  if (is_first && is_frozen(top_)) piece.roots_with_snapshots.push_back(live_of(top_));
  for (Inode& inode : reply.facts.inodes) {
    if (is_left_out(inode.ino, top_)) continue;
    if (fetches_content_later_ && inode.is_file()) want(inode);
    inode.parent = live_of(inode.ino == top_ ? top_ : inode.parent);
    inode.ino = live_of(inode.ino);
    piece.inodes.push_back(inode);
  }
  for (Names& page : piece.pages = std::move(reply.facts.names)) {
    if (page.folder == top_ && std::ranges::any_of(page.names, is_snapshots_folder, &Name::ino))
      piece.roots_with_snapshots.push_back(live_of(top_));
    std::erase_if(page.names, [this](const Name& name) { return is_left_out(name.ino, top_); });
    page.folder = live_of(page.folder);
    for (Name& name : page.names) name.ino = live_of(name.ino);
    progress_.advance({page.names.size()});
  }
  for (XattrsOf& xattrs : piece.xattrs = std::move(reply.all_xattrs))
    xattrs.ino = live_of(xattrs.ino);
  for (ListsOf& lists : piece.lists = std::move(reply.facts.lists)) lists.ino = live_of(lists.ino);
  // These are not noted as held, since a failover would throw the piece away.
  for (const Chunk& chunk : reply.facts.chunks) {
    if (const Hash hash = hash_chunk(chunk.bytes); !held_.contains(hash))
      add_chunk(piece, hash, chunk);
  }
  return writer_.add(piece);
}

void BackupMaker::want(const Inode& file) {
  if (file.content.empty()) return;
  const bool is_large = file.size > kBlockBytes;
  if (is_large ? whole_trees_.contains(tree_of(file)) : held_.contains(file.content)) return;
  (is_large ? large_ : small_).push_back({file.ino, file.content, file.size});
}

void BackupMaker::add_chunk(BackupPiece& piece, const Hash& hash, const Chunk& chunk) {
  piece.hashes.push_back(hash);
  piece.chunks.push_back(chunk.bytes);
  progress_.advance({.bytes = chunk.bytes.size()});
}

// After a failover the answer starts again, and what has been written is passed over.
Status BackupMaker::fetch_chunks(Request::Question question,
                                 std::unordered_map<Hash, std::string>* kept) {
  const Status fetched = servers_->ask(std::move(question), [&](const Reply& reply, bool) {
    BackupPiece piece;
    for (const Chunk& chunk : reply.facts.chunks) {
      const Hash hash = hash_chunk(chunk.bytes);
      if (held_.insert(hash).second) add_chunk(piece, hash, chunk);
      if (kept) kept->emplace(hash, chunk.bytes);
    }
    return piece.chunks.empty() ? Status() : writer_.add(piece);
  });
  return !fetched && fetched.error().code == ESTALE ? kSnapshotGone : fetched;
}

Status BackupMaker::add_small_files(std::span<const Wanted> files) {
  FetchInodes question{.content_up_to = kBlockBytes};
  for (const Wanted& file : files) {
    if (!held_.contains(file.root)) question.inos.push_back(file.ino);
  }
  if (!question.inos.empty()) AHEAD_TRY(fetch_chunks(std::move(question)));
  const auto is_held = [this](const Wanted& file) { return held_.contains(file.root); };
  return std::ranges::all_of(files, is_held) ? Status() : kSnapshotGone;
}

// Moves `offset` on. A window's index shows which of its blocks are new, and where the next data
// is in a file that is mostly a hole.
Status BackupMaker::add_window(const Wanted& file, uint64_t& offset) {
  using Parts = FetchContent::Parts;
  std::unordered_map<Hash, std::string> index;
  AHEAD_TRY(fetch_chunks(FetchContent{file.ino, file.root, {{offset, kWindowBytes}}, Parts::index},
                         &index));
  FetchContent question{file.ino, file.root, {}, Parts::leaves};
  std::vector<Hash> leaves;
  const uint64_t end = offset + kWindowBytes;
  TreeWalk walk(file.root, file.size, offset);
  offset = file.size;
  while (const auto node = walk.next()) {
    if (node->offset >= end) {
      offset = node->offset;
      break;
    }
    if (node->height > 0) {
      const auto found = index.find(node->hash);
      if (found == index.end()) return kSnapshotGone;
      walk.enter(*node, found->second);
    } else if (!held_.contains(node->hash)) {
      question.ranges.push_back({node->offset, kBlockBytes});
      leaves.push_back(node->hash);
    }
  }
  if (!leaves.empty()) AHEAD_TRY(fetch_chunks(std::move(question)));
  const auto is_held = [this](const Hash& leaf) { return held_.contains(leaf); };
  return std::ranges::all_of(leaves, is_held) ? Status() : kSnapshotGone;
}

}  // namespace ahead::tools

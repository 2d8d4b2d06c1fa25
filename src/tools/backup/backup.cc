#include "tools/backup/backup.h"

#include "fs/content/walk.h"
#include "tools/backup/volume_tasks.h"

namespace ahead::tools {
namespace {

constexpr size_t kSmallFilesAtOnce = 4096;
constexpr uint64_t kWindowBytes = kGiB;  // of a large file, whose index is fetched in one go
static_assert(kWindowBytes / kBlockBytes <= kMaxRanges);

const Error kSnapshotGone = {ESTALE, "the snapshot has been deleted meanwhile"};

bool is_left_out(Ino ino, Ino top) {
  return is_snapshots_folder(ino) || (is_volume_root(ino) && ino != top);
}

class VolumeCopy {
 public:
  VolumeCopy(client::DirectLink& servers, Ino top, BackupContents& contents, std::stop_token stop)
      : servers_(servers), top_(top), contents_(contents), stop_(std::move(stop)) {}

  Status run();

 private:
  struct Wanted {
    Ino ino{};
    Hash root;
    uint64_t size = 0;
  };
  struct TreeRecord {
    std::string bytes;
    uint64_t entries = 0;
  };

  Status add_names(Reply reply);
  void want(const Inode& file);
  Status fetch_chunks(Request::Question question,
                      std::unordered_map<Hash, std::string>* kept = nullptr);
  Status add_small_files(std::span<const Wanted> files);
  Status add_window(const Wanted& file, uint64_t& offset);

  client::DirectLink& servers_;
  const Ino top_;
  BackupContents& contents_;
  const std::stop_token stop_;
  const bool fetches_content_later_ = contents_.is_incremental() && in_snapshot(top_);
  // After a failover the listing starts again, and what has gone into a pipe cannot be taken back.
  // So it is written only once it is complete. A chunk that no file needs in the end does no harm.
  std::vector<TreeRecord> tree_;
  std::vector<Wanted> small_, large_;
};

Status VolumeCopy::run() {
  FetchBackup question{top_, fetches_content_later_, true};
  question.since = contents_.base_mark(live_of(top_));
  bool has_top = false;
  AHEAD_TRY(servers_.ask(question, [&](Reply reply, bool restart) -> Status {
    if (stop_.stop_requested()) return kTaskStopped;
    if (restart) {
      tree_ = {};
      small_ = large_ = {};
      has_top = false;
    }
    has_top |= reply.is_difference || !reply.facts.inodes.empty();
    return add_names(std::move(reply));
  }));
  if (!has_top) return in_snapshot(top_) ? kSnapshotGone : Error{ENOENT, "the volume is lost"};
  for (const TreeRecord& record : std::exchange(tree_, {}))
    AHEAD_TRY(contents_.add_record(record.bytes, record.entries));
  for (std::span rest(small_); !rest.empty();) {
    const std::span part = rest.first(std::min(rest.size(), kSmallFilesAtOnce));
    AHEAD_TRY(add_small_files(part));
    rest = rest.subspan(part.size());
  }
  for (const Wanted& file : large_) {
    if (!contents_.undertake_content(file.root, file.size)) continue;
    for (uint64_t offset = 0; offset < file.size;) AHEAD_TRY(add_window(file, offset));
  }
  return {};
}

// Inodes get their live numbers, so that a backup does not depend on which snapshot it came from.
Status VolumeCopy::add_names(Reply reply) {
  BackupPiece piece;
  const bool is_first = tree_.empty();
  uint64_t entries = 0;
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
    entries += page.names.size();
  }
  for (XattrsOf& xattrs : piece.xattrs = std::move(reply.all_xattrs))
    xattrs.ino = live_of(xattrs.ino);
  for (ListsOf& lists : piece.lists = std::move(reply.facts.lists)) lists.ino = live_of(lists.ino);
  tree_.push_back({record_of(piece), entries});
  return contents_.add_chunks(reply.facts.chunks);
}

void VolumeCopy::want(const Inode& file) {
  if (file.content.empty() || contents_.has_content(file)) return;
  (file.size > kBlockBytes ? large_ : small_).push_back({file.ino, file.content, file.size});
}

// After a failover the answer starts again, and what has been written is passed over.
Status VolumeCopy::fetch_chunks(Request::Question question,
                                std::unordered_map<Hash, std::string>* kept) {
  const Status fetched = servers_.ask(std::move(question), [&](const Reply& reply, bool) {
    return stop_.stop_requested() ? kTaskStopped : contents_.add_chunks(reply.facts.chunks, kept);
  });
  return !fetched && fetched.error().code == ESTALE ? kSnapshotGone : fetched;
}

Status VolumeCopy::add_small_files(std::span<const Wanted> files) {
  FetchInodes question{.content_up_to = kBlockBytes};
  for (const Wanted& file : files) {
    if (!contents_.has_chunk(file.root)) question.inos.push_back(file.ino);
  }
  if (!question.inos.empty()) AHEAD_TRY(fetch_chunks(std::move(question)));
  const auto is_held = [this](const Wanted& file) { return contents_.has_chunk(file.root); };
  return std::ranges::all_of(files, is_held) ? Status() : kSnapshotGone;
}

// Moves `offset` on. A window's index shows which of its blocks are new, and where the next data
// is in a file that is mostly a hole.
Status VolumeCopy::add_window(const Wanted& file, uint64_t& offset) {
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
    } else if (!contents_.has_chunk(node->hash)) {
      question.ranges.push_back({node->offset, kBlockBytes});
      leaves.push_back(node->hash);
    }
  }
  if (!leaves.empty()) AHEAD_TRY(fetch_chunks(std::move(question)));
  const auto is_held = [this](const Hash& leaf) { return contents_.has_chunk(leaf); };
  return std::ranges::all_of(leaves, is_held) ? Status() : kSnapshotGone;
}

}  // namespace

Status back_up_volume(client::DirectLink& servers, Ino top, BackupContents& contents,
                      const std::stop_token& stop) {
  return VolumeCopy(servers, top, contents, stop).run();
}

}  // namespace ahead::tools

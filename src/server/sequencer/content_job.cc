#include "server/sequencer/content_job.h"

#include "server/store/patch.h"

namespace ahead::server {
namespace {

// Small files are most of what is read, and a whole chunk takes one read where a patch takes three.
constexpr size_t kLeastPatchedFileBytes = 256;

std::optional<std::string> patch_for(const Chunk& chunk, const Hash& origin, std::string_view old) {
  const size_t size = chunk.bytes.size();
  if (chunk.kind == ChunkKind::whole && size < kLeastPatchedFileBytes) return std::nullopt;
  if (origin.empty()) return make_patch(chunk.bytes, origin, {}, size / 8);  // if it is sparse
  // A patch keeps its base on the disk, which is a waste once much of that has been cut off.
  if (size + size / 8 < old.size()) return std::nullopt;
  return make_patch(chunk.bytes, origin, old, size / 2);
}

}  // namespace

ContentJob::ContentJob(Drafts drafts, const PendingChunks& pending, const State& store)
    : drafts_(std::move(drafts)), pending_(pending), store_(store) {
  for (const auto& [ino, draft] : drafts_) {
    bytes_to_hash_ += draft.bytes_to_hash();
    bytes_to_count_ += draft.bytes_to_count();
  }
}

bool ContentJob::run_from_memory() {
  if (bytes_to_count_ > kInlineContentBytes || !build(false)) return false;
  status_ = {};
  return true;
}

bool ContentJob::fits(const Drafts& drafts) const {
  return drafts.size() == drafts_.size() && std::ranges::all_of(drafts, [&](const auto& item) {
           const auto own = drafts_.find(item.first);
           return own != drafts_.end() && own->second.starts_as(item.second);
         });
}

Status ContentJob::build(bool may_read_store) {
  roots_.clear();
  chunks_.clear();
  // The old chunks on the way from the root to the block that is being built.
  std::vector<std::pair<Hash, std::shared_ptr<const std::string>>> path;

  const ChunkSource source = [&](const Hash& hash) -> Result<std::string> {
    auto bytes = pending_.find(hash);
    if (!bytes && !may_read_store) return Error{EAGAIN};
    if (!bytes) {
      // That it is missing is not yet damage: the file may have been removed and swept meanwhile.
      auto stored = store_.read(chunk_key(hash));
      if (!stored) return Error{EIO, "chunk " + to_hex(hash) + " is damaged or missing"};
      bytes = std::make_shared<const std::string>(std::move(*stored));
    }
    return *path.emplace_back(hash, std::move(bytes)).second;
  };

  const ChunkSink sink = [&](const Hash& hash, Chunk chunk, const Hash& origin) {
    std::shared_ptr<const std::string> old;
    if (!origin.empty()) {
      while (!path.empty() && path.back().first != origin) path.pop_back();
      AHEAD_CHECK(!path.empty());
      old = std::move(path.back().second);
      path.pop_back();
    }
    if (hash == origin) return;  // the write changed nothing
    auto patch = patch_for(chunk, origin, old ? *old : std::string_view());
    chunks_.push_back(
        {hash, std::make_shared<const std::string>(std::move(chunk.bytes)), std::move(patch)});
  };

  BlockCounter counter([&](const Hash& hash) {
    path.clear();  // nothing is built any more on what has been read
    return source(hash);
  });

  for (const auto& [ino, draft] : drafts_) {
    HoleCount count;
    const Result<Hash> root = draft.finish(source, sink, counter, count);
    AHEAD_TRY(root);
    if (draft.counts_holes()) holes_[ino] = std::move(count);
    roots_.emplace_back(ino, *root);
    path.clear();
  }
  return {};
}

}  // namespace ahead::server

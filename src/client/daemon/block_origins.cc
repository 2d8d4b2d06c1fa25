#include "client/daemon/block_origins.h"

#include "fs/blocks.h"
#include "fs/content/walk.h"
#include "wire/protocol/steps.h"

namespace ahead::client {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMostCandidates = 128 * 1024;
constexpr size_t kMostBlocks = 512 * 1024;         // 32 GiB of content, in about 30 MB of memory
constexpr size_t kMostBlocksAtOnce = 64 * 1024;    // a few milliseconds of the engine's thread
constexpr Clock::duration kIndexAgainAfter = 10s;  // for a large file that keeps changing, as a log
constexpr auto kTrustPinsFor = std::chrono::seconds(kPinnedOriginSeconds) / 2;

}  // namespace

BlockOrigins::Plan BlockOrigins::plan(const Batch& batch, bool from_a_job, Time kept_since) {
  const Changes changes = read_steps(batch, from_a_job);
  Plan plan{.deduplication = {.hashes = std::make_shared<BlockHashes>()}};
  if (changes.empty()) return plan;

  const uint64_t number = ++batches_;
  const std::lock_guard lock(mutex_);
  if (std::ranges::any_of(changes, [](const auto& item) {
        return item.second.truncates || item.second.written >= kLeastOmittedBytes;
      })) {
    index_candidates(changes);
    plan.deduplication.find_origin = [this, number, kept_since](const Hash& hash) {
      return find(hash, number, kept_since);
    };
  }
  for (const auto& [ino, change] : changes) {
    plan.changed.push_back(ino);
    open_changes_[ino]++;
    const auto known = versions_.find(ino);
    if (known == versions_.end() || known->second->changed_by != 0) continue;
    known->second->changed_by = number;
    const bool more_may_follow = change.truncates && change.written < known->second->size;
    if (more_may_follow && plan.deduplication.pins.size() < kMaxPinnedOrigins) {
      plan.deduplication.pins.push_back(ino);
      pin(known->second);
    }
  }
  return plan;
}

void BlockOrigins::judged(const std::vector<Ino>& changed) {
  for (const Ino ino : changed) {
    const auto open = open_changes_.find(ino);
    AHEAD_CHECK(open != open_changes_.end());
    if (--open->second > 0) continue;
    open_changes_.erase(open);
    add_candidate(ino);
  }
}

void BlockOrigins::add_candidate(Ino ino) {
  if (candidates_.size() >= kMostCandidates) {
    candidates_.erase(candidates_.begin(), candidates_.end() - kMostCandidates / 2);
  }
  candidates_.emplace_back(ino);
}

BlockOrigins::Changes BlockOrigins::read_steps(const Batch& batch, bool from_a_job) {
  Changes changes;
  for (StepReader reader(batch.steps); const Step* step = reader.next();) {
    if (const auto* const guess = std::get_if<Guess>(step)) {
      // make stats every file of the workspace. The mount guesses attributes for any look-up.
      const bool is_stat = from_a_job && guess->aspect == Aspect::attributes;
      if (guess->aspect != Aspect::name && !is_stat) add_candidate(guess->ino);
    } else if (const auto& mutation = std::get<Mutation>(*step); mutation.changes_bytes()) {
      Change& change = changes[mutation.ino];
      change.written += mutation.data.size();
      if (mutation.verb == Verb::resize && mutation.offset == 0 &&
          !std::exchange(change.truncates, true)) {
        add_candidate(mutation.ino);
      }
    }
  }
  return changes;
}

void BlockOrigins::index_candidates(const Changes& changes) {
  constexpr size_t kMostUnfinished = 16;
  if (blocks_.size() > kMostBlocks || versions_.size() > kMostBlocks) {
    blocks_.clear();
    versions_.clear();
  }
  // The index of a large file that is still being read arrives in parts.
  absl::flat_hash_set<Ino> unfinished;
  for (size_t blocks = 0; !candidates_.empty() && blocks < kMostBlocksAtOnce;) {
    const Ino ino = candidates_.back();
    candidates_.pop_back();
    Inode file;
    if (open_changes_.contains(ino) || unfinished.contains(ino) ||
        !cache_.view().find_inode(ino, file) || !file.is_file() || file.size < kLeastOmittedBytes ||
        file.content == kHiddenContent) {
      continue;
    }
    const auto change = changes.find(ino);
    blocks += index(file, change != changes.end() && change->second.truncates);
    if (!versions_.at(ino)->is_indexed && unfinished.size() < kMostUnfinished)
      unfinished.insert(ino);
  }
  candidates_.insert(candidates_.end(), unfinished.begin(), unfinished.end());
}

size_t BlockOrigins::index(const Inode& file, bool is_last_chance) {
  std::shared_ptr<FileVersion>& version = versions_[file.ino];
  // The batch that was to change it has failed, or has written the same bytes.
  if (version && version->root == file.content) version->changed_by = 0;
  if (!version || version->root != file.content) {
    const Clock::time_point now = Clock::now();
    const bool is_costly = file.size > span_at(1);
    if (version && is_costly && !is_last_chance && now < version->indexed_at + kIndexAgainAfter) {
      return 0;
    }
    version = std::make_shared<FileVersion>(
        FileVersion{.ino = file.ino, .root = file.content, .size = file.size, .indexed_at = now});
  }
  if (std::exchange(version->is_indexed, true)) return 0;

  size_t added = 0;
  for (TreeWalk walk(file.content, file.size); const auto node = walk.next();) {
    if (node->height == 0) {
      blocks_[std::hash<Hash>{}(node->hash)] = {version, node->offset};
      added++;
    } else if (node->height > 1 || !version->indexed_spans.contains(node->offset)) {
      const Result<std::string> chunk =
          added < kMostBlocksAtOnce ? cache_.read_chunk(node->hash) : Error{EAGAIN};
      version->is_indexed &= static_cast<bool>(chunk);
      if (chunk) walk.enter(*node, *chunk);
      if (chunk && node->height == 1) version->indexed_spans.insert(node->offset);
    }
  }
  if (version->is_indexed) version->indexed_spans = {};
  return added;
}

void BlockOrigins::pin(const std::shared_ptr<FileVersion>& version) {
  const auto earlier = std::ranges::find(pinned_, version->ino, &FileVersion::ino);
  if (earlier != pinned_.end() || pinned_.size() == kMaxPinnedOrigins) {
    const auto dropped = earlier != pinned_.end() ? earlier : pinned_.begin();
    (*dropped)->pinned_until = {};
    pinned_.erase(dropped);
  }
  version->pinned_until = Clock::now() + kTrustPinsFor;
  pinned_.push_back(version);
}

std::optional<ChunkOrigin> BlockOrigins::find(const Hash& hash, uint64_t batch, Time kept_since) {
  const std::lock_guard lock(mutex_);
  const auto found = blocks_.find(std::hash<Hash>{}(hash));
  if (found == blocks_.end()) return std::nullopt;
  FileVersion& version = *found->second.version;
  Inode file;
  if (!cache_.view().find_inode(version.ino, file)) return std::nullopt;
  if (file.links == 0 && file.ctime < kept_since) return std::nullopt;

  const bool is_changed = version.changed_by != 0 && version.changed_by < batch;
  if (is_changed || file.content != version.root) {
    const Clock::time_point now = Clock::now();
    if (now > version.pinned_until) return std::nullopt;
    version.pinned_until = now + kTrustPinsFor;
  }
  return ChunkOrigin{version.ino, found->second.offset};
}

}  // namespace ahead::client

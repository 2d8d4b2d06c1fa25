#include "client/fetch/fetcher.h"

#include "base/log.h"
#include "client/fetch/block_writer.h"

namespace ahead::client {
namespace {

std::optional<VolumeId> only_volume_of(const std::vector<Ino>& inos) {
  const auto is_elsewhere = [&](Ino ino) { return volume_of(ino) != volume_of(inos.front()); };
  if (inos.empty() || std::ranges::any_of(inos, is_elsewhere)) return std::nullopt;
  return volume_of(inos.front());
}

std::optional<VolumeId> only_volume_of(const Request::Question& question) {
  if (const auto* content = std::get_if<FetchContent>(&question)) return volume_of(content->ino);
  if (const auto* files = std::get_if<FetchInodes>(&question)) return only_volume_of(files->inos);
  if (const auto* tree = std::get_if<FetchTree>(&question)) return only_volume_of(tree->folders);
  return std::nullopt;
}

}  // namespace

struct Fetcher::Progress {
  void note_stored(const Status& stored) {
    if (stored || outcome.error) return;
    log_warning("cannot cache what was fetched: ", stored.error().message);
    // Its own errno would seem to be about the program's file.
    outcome.error = ENOSPC;
    outcome.lost_only_content = true;
  }

  VolumeId volume{};
  std::vector<Hash> chunks;
  uint64_t front = 0;
  std::vector<Ino> trees;
  const Clock::time_point asked_at = Clock::now();
  uint64_t content_before = 0;  // the CacheFiller's count
  Done done;
  std::function<void()> at_junction;
  CacheFiller::Pages pages;
  Outcome outcome;
  bool is_bulk = false;
  size_t open_parts = 1;  // the answer, and each part of it that is on its way to the cache
};

void Fetcher::fetch(Order order, Done done) {
  const auto progress = std::make_shared<Progress>();
  progress->done = std::move(done);
  progress->at_junction = std::move(order.at_junction);
  if (const std::optional<VolumeId> volume = only_volume_of(order.question)) {
    progress->volume = *volume;
    progress->chunks = order.chunks;
    if (const auto* tree = std::get_if<FetchTree>(&order.question); tree && !order.is_survey)
      progress->trees = tree->folders;
  }
  chunks_[progress->volume].insert(progress->chunks.begin(), progress->chunks.end());
  progress->front = order.front;
  progress->content_before = cache_filler_.content_bytes();
  for (const Hash& root : progress->chunks) {
    if (order.front > 0) fronts_.emplace(root, order.front);
  }
  trees_.insert(progress->trees.begin(), progress->trees.end());

  progress->is_bulk = order.lane == Lane::bulk;
  open_bulk_fetches_ += progress->is_bulk;
  const auto* const range = std::get_if<FetchContent>(&order.question);
  const Ino file = range ? range->ino : Ino::none;
  // For less, handing the blocks to another thread and back only adds delay.
  constexpr size_t kLeastStreamedBlocks = 32;
  // Blocks go to the office from our cache, as soon as their answer ends, so they must be there.
  const bool is_stream = range && !is_shared() && order.chunks.size() >= kLeastStreamedBlocks;
  route_.ask(std::move(order), [this, progress, is_stream, file](Reply reply) {
    Outcome& outcome = progress->outcome;
    if (is_stream && !reply.facts.chunks.empty())
      store_later(progress, std::exchange(reply.facts.chunks, {}));
    for (const Inode& inode : reply.facts.inodes) {
      if (inode.ino == file) outcome.file = inode;
    }
    const uint64_t before = cache_filler_.content_bytes();
    if (!reply.xattrs.empty() && reply.facts.inodes.size() == 1) {
      const Inode& inode = reply.facts.inodes.front();
      cache_filler_.take_xattrs(inode.ino, inode.access_version, reply.xattrs);
    }
    const auto [chunks, names] = cache_filler_.take(reply.facts, progress->pages);
    progress->note_stored(names ? chunks : names);
    if (reply.error) outcome.error = reply.error;
    if (reply.error || !names) outcome.lost_only_content = false;
    const uint64_t content = cache_filler_.content_bytes() - before;
    outcome.content_bytes += content;
    outcome.inodes += reply.facts.inodes.size();
    outcome.bytes += content + reply.facts.inodes.size() * kBytesPerInode;
    if (reply.more && reply.junction && !outcome.error && progress->at_junction)
      progress->at_junction();
    if (reply.more) return on_arrival_();
    if (!outcome.error)
      gauge_.note(Clock::now() - progress->asked_at, outcome.bytes,
                  cache_filler_.content_bytes() - progress->content_before);
    reply.facts = {.gone = std::move(reply.facts.gone), .lists = std::move(reply.facts.lists)};
    outcome.last = std::move(reply);
    end_part(*progress);
  });
}

void Fetcher::store_later(const std::shared_ptr<Progress>& progress, std::vector<Chunk> chunks) {
  std::vector<Block> blocks;
  for (Chunk& chunk : chunks) {
    progress->outcome.content_bytes += chunk.bytes.size();
    progress->outcome.bytes += chunk.bytes.size();
    blocks.push_back({.bytes = std::move(chunk.bytes)});
  }
  progress->open_parts++;
  blocks_.store(std::move(blocks), [this, progress](const Status& stored) {
    progress->note_stored(stored);
    end_part(*progress);
  });
}

void Fetcher::end_part(Progress& progress) {
  if (--progress.open_parts == 0) {
    open_bulk_fetches_ -= progress.is_bulk;
    auto& coming = chunks_.at(progress.volume);
    for (const Hash& hash : progress.chunks) {
      coming.erase(coming.find(hash));
      if (progress.front == 0) continue;
      const auto [first, end] = fronts_.equal_range(hash);
      fronts_.erase(
          std::find_if(first, end, [&](const auto& one) { return one.second == progress.front; }));
    }
    for (const Ino folder : progress.trees) trees_.erase(trees_.find(folder));
    if (progress.done) progress.done(progress.outcome);
  }
  on_arrival_();
}

uint64_t Fetcher::coming_front(Ino file, const Hash& root) const {
  const auto coming = fronts_.find(root);
  return coming != fronts_.end() && is_coming(file, root) ? coming->second : 0;
}

bool Fetcher::lacks(Ino file, const Hash& chunk) const {
  return !chunk.empty() && chunk != kHiddenContent && !is_coming(file, chunk) &&
         !cache_.find_checked(chunk);
}

bool Fetcher::is_coming(Ino folder) const {
  bool coming = trees_.contains(folder);
  climb(cache_.index(), folder, [&](Ino parent, Ino) {
    coming |= volume_of(parent) == volume_of(folder) && trees_.contains(parent);
  });
  return coming;
}

}  // namespace ahead::client

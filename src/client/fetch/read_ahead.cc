#include "client/fetch/read_ahead.h"

#include <algorithm>

#include "fs/blocks.h"

namespace ahead::client {
namespace {

constexpr size_t kMaxRuns = 64;
constexpr uint64_t kPieceBytes = 4 * kMiB;
constexpr uint64_t kMaxWindow = 96 * kMiB;
constexpr uint64_t kMaxInFlight = 48 * kMiB;  // fills 1 Gbit/s at a round trip of 400 ms
constexpr uint64_t kIndexSpan = 512 * kMiB;   // its index is 256 KiB

}  // namespace

Gaps find_gaps(const Fetcher& fetcher, const Content& content, uint64_t offset, uint64_t end) {
  Gaps gaps{.leaves = {.lane = Lane::bulk}, .end = end};
  FetchContent question{content.ino, content.root, {}, FetchContent::Parts::leaves};
  offset = std::max(offset, fetcher.coming_front(content.ino, content.root));
  if (offset >= end) return gaps;
  TreeWalk walk(content.root, content.size, offset, end - offset);
  while (const auto node = walk.next()) {
    if (node->height > 0) {
      fetcher.cache().find_checked(node->hash);
      const auto index = fetcher.cache().read_chunk(node->hash);
      if (!index) {
        gaps.index = node->hash;
        gaps.end = std::max(offset, node->offset);
        break;
      }
      walk.enter(*node, *index);
    } else if (fetcher.lacks(content.ino, node->hash) &&
               !std::ranges::count(gaps.leaves.chunks, node->hash)) {
      gaps.leaves.chunks.push_back(node->hash);
      question.ranges.push_back({node->offset, kBlockBytes});
    }
  }
  gaps.leaves.question = std::move(question);
  return gaps;
}

// The kernel's own read-ahead makes a reader's requests arrive a little out of order.
bool ReadAhead::Run::goes_on_at(uint64_t offset) const {
  return offset + kPieceBytes >= reader && offset <= std::max(asked, goal) + kMiB;
}

bool ReadAhead::is_another_jump(const Content& content, uint64_t offset) const {
  constexpr int kManyJumps = 16;
  int jumps = 0;
  for (const auto& run : runs_) {
    if (!run->is_of(content)) continue;
    if (run->goes_on_at(offset)) return false;
    jumps += run->reader == run->start ? 1 : -1;
  }
  return jumps >= kManyJumps;
}

void ReadAhead::missed(const Content& content, uint64_t offset, uint64_t asked, uint64_t end) {
  const auto continues = [&](const auto& run) {
    return run->is_of(content) && run->goes_on_at(offset);
  };
  auto run = std::make_shared<Run>(content, offset);
  if (const auto found = std::ranges::find_if(runs_, continues); found != runs_.end()) {
    run = *found;
    runs_.erase(found);
  }
  runs_.push_front(run);
  if (runs_.size() > kMaxRuns) runs_.pop_back();

  run->reader = std::max(run->reader, offset);
  // Without the index, readers further on ask for nothing, and their part must not be left till
  // last.
  if (!run->awaits_index) run->asked = std::max(run->asked, asked);
  const uint64_t window = std::min({8 * (run->reader - run->start) + (offset == 0 ? 2 * kMiB : 0),
                                    kMaxWindow, share_of_cache()});
  run->goal = std::max(run->goal, std::min(std::max(end, offset + window), content.size));
  pump(run);
}

void ReadAhead::fetch_around(const Content& content, uint64_t offset) {
  constexpr uint64_t kMissesInAFile = 32;
  const uint64_t worth = fetcher_.worth_of_a_miss();
  if (content.size > kMissesInAFile * worth || fetcher_.is_shared()) return;
  const uint64_t allowed = std::min(worth, share_of_cache() / 2);
  const uint64_t piece = std::clamp(allowed / 4 / kBlockBytes * kBlockBytes, kBlockBytes, kMiB);
  uint64_t asked = 0;
  const auto fetch_piece = [&](uint64_t start) {
    if (start >= content.size || asked >= allowed) return;
    Gaps gaps = find_gaps(fetcher_, content, start, std::min(start + piece, content.size));
    asked += gaps.leaves.chunks.size() * kBlockBytes;
    if (!gaps.leaves.chunks.empty()) fetcher_.fetch(std::move(gaps.leaves));
  };
  const uint64_t middle = offset / piece * piece;
  for (uint64_t away = 0; away < 2 * allowed; away += piece) {
    fetch_piece(middle + away);
    if (away < middle) fetch_piece(middle - away - piece);
  }
}

uint64_t ReadAhead::share_of_cache() const {
  const uint64_t share = fetcher_.cache().segments().capacity() / 4 / std::max(readers_, 1);
  return std::max<uint64_t>(share / kBlockBytes, 1) * kBlockBytes;
}

bool ReadAhead::carry_on(Run& run, const Fetcher::Outcome& outcome) const {
  const auto now = fetcher_.cache().index().last_known(run.content.ino);
  if (outcome.error || !now || now->content != run.content.root) run.goal = 0;
  return run.goal > 0;
}

void ReadAhead::pump(const std::shared_ptr<Run>& run) {
  const Content& content = run->content;
  // Other readers may have come since the goal was set.
  run->goal = std::min(run->goal, run->reader + share_of_cache());
  while (run->asked < run->goal && run->in_flight < kMaxInFlight && !run->awaits_index) {
    // While the link is busy, small requests would gain nothing.
    const bool scrap = run->goal - run->asked < kPieceBytes && run->goal < content.size;
    if (scrap && run->in_flight > 2 * kPieceBytes) return;
    Gaps gaps =
        find_gaps(fetcher_, content, run->asked, std::min(run->asked + kPieceBytes, run->goal));
    run->asked = gaps.end;
    if (const uint64_t bytes = gaps.leaves.chunks.size() * kBlockBytes) {
      run->in_flight += bytes;
      fetcher_.fetch(std::move(gaps.leaves), [this, run, bytes](Fetcher::Outcome& outcome) {
        run->in_flight -= bytes;
        if (carry_on(*run, outcome)) pump(run);
      });
    }
    if (!gaps.index) continue;
    // The index comes first, to tell which blocks are here already.
    run->awaits_index = true;
    const FetchContent question{
        content.ino, content.root, {{run->asked, kIndexSpan}}, FetchContent::Parts::index};
    fetcher_.fetch({question}, [this, run, index = *gaps.index](Fetcher::Outcome& outcome) {
      run->awaits_index = false;
      if (carry_on(*run, outcome) && fetcher_.cache().view().find_chunk(index)) pump(run);
    });
  }
}

}  // namespace ahead::client

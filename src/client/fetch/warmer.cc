#include "client/fetch/warmer.h"

#include <system_error>

#include "base/units.h"
#include "fs/blocks.h"

namespace ahead::client {
namespace {

using Stage = WarmProgress::Stage;

constexpr size_t kMaxInFlight = 64;
constexpr uint64_t kMaxLargeInFlight = 64 * kMiB;

}  // namespace

void Warmer::start(Ino top) {
  top_ = top;
  folders_.push_back(top);
  advance();
}

void Warmer::fail(std::string why) {
  progress_.stage = Stage::failed;
  progress_.failure = std::move(why);
}

void Warmer::advance(int error) {
  if (progress_.stage >= Stage::done) return;
  // What has gone or closed meanwhile is left out.
  if (error && error != ESTALE && error != EACCES) fail(std::generic_category().message(error));
  if (std::exchange(advancing_, true)) return;  // a want was answered at once
  if (progress_.stage == Stage::names) fetch_names();
  if (progress_.stage == Stage::names && in_flight_ == 0) survey();
  if (progress_.stage == Stage::names) fetch_names();
  if (progress_.stage == Stage::content) fetch_content();
  if (progress_.stage == Stage::content && in_flight_ == 0) progress_.stage = Stage::done;
  advancing_ = false;
  report_(progress_);
}

void Warmer::fetch_names() {
  while (!folders_.empty() && in_flight_ < kMaxInFlight) {
    const auto end = folders_.begin() + std::min<size_t>(1 + folders_.size() / 16, 1000);
    FetchTree question{.folders = {folders_.begin(), end}, .budget = 256 * kKiB};
    folders_.erase(folders_.begin(), end);
    in_flight_++;
    fetcher_.fetch({std::move(question), Lane::bulk}, [self = shared_from_this()](auto& outcome) {
      self->in_flight_--;
      self->progress_.files += outcome.inodes;
      std::ranges::copy(outcome.last.unvisited, std::back_inserter(self->folders_));
      self->advance(outcome.error);
    });
  }
}

void Warmer::survey() {
  const Index& index = fetcher_.cache().index();
  const uint64_t capacity = fetcher_.cache().segments().capacity();
  const uint64_t piece = std::min(16 * kMiB, capacity / 4);
  progress_ = {.stage = Stage::content};
  std::unordered_set<Ino> seen;
  for (std::deque<Ino> left{top_}; !left.empty() && progress_.bytes <= capacity; left.pop_front()) {
    // A tree that is fetched stops at other volumes, which need a round of their own.
    if (is_volume_root(left.front()) && left.front() != top_ &&
        entered_.insert(left.front()).second) {
      folders_.push_back(left.front());
    }
    const auto inode = index.last_known(left.front());
    if (!inode || !seen.insert(inode->ino).second) continue;
    index.for_each_name(inode->ino, [&](const NameFact& name) { left.push_back(name.ino); });
    if (!inode->is_file() || inode->content == kHiddenContent) continue;
    progress_.files++;
    progress_.bytes += inode->size;
    // What is cached must not be evicted for the rest. Nor does a root show that its blocks are.
    const auto root = fetcher_.cache().find_checked(inode->content);
    if (root) fetcher_.cache().segments().touch(root->segment);
    if (inode->size <= (root ? kBlockBytes : kPrefetchedFileBytes)) {
      if (!fetcher_.lacks(inode->ino, inode->content)) continue;
      small_.push_back(inode->ino);
    } else {
      for (uint64_t at = 0; at < std::min(inode->size, capacity); at += piece) {
        large_.push_back({.kind = Want::Kind::content,
                          .ino = inode->ino,
                          .root = inode->content,
                          .size = inode->size,
                          .offset = at,
                          .length = std::min(piece, inode->size - at)});
      }
    }
    progress_.missing_bytes += inode->size;
  }
  if (!folders_.empty()) {
    progress_ = {.stage = Stage::names, .files = seen.size()};
    small_.clear();
    large_.clear();
  } else if (progress_.bytes > capacity) {
    fail("it holds more than the cache's " + format_size(capacity) + ": raise cache_size");
  }
}

void Warmer::fetch_content() {
  const auto self = shared_from_this();
  while (!small_.empty() && in_flight_ < kMaxInFlight) {
    SmallFiles files = take_small_files(fetcher_, small_, 2 * kMiB);
    if (files.order.chunks.empty()) break;
    in_flight_++;
    fetcher_.fetch(std::move(files.order), [self, bytes = files.bytes](auto& outcome) {
      self->in_flight_--;
      self->progress_.missing_bytes -= std::min(bytes, self->progress_.missing_bytes);
      self->advance(outcome.error);
    });
  }
  while (!large_.empty() && large_in_flight_ < kMaxLargeInFlight) {
    const Want want = std::move(large_.front());
    large_.pop_front();
    in_flight_++;
    large_in_flight_ += want.length;
    demand_fetcher_.want(
        want,
        [self, bytes = want.length](int error) {
          self->in_flight_--;
          self->large_in_flight_ -= bytes;
          self->progress_.missing_bytes -= std::min(bytes, self->progress_.missing_bytes);
          self->advance(error);
        },
        DemandFetcher::Extent::whole);
  }
}

}  // namespace ahead::client

#include "client/fetch/large_files.h"

#include "client/fetch/sweep.h"
#include "fs/blocks.h"

namespace ahead::client {
namespace {

constexpr uint64_t kLargestBytes = 64 * kMiB;
constexpr uint64_t kPieceBytes = 2 * kMiB;
constexpr size_t kMaxBlocksInFlight = 24 * kMiB / kBlockBytes;

}  // namespace

bool LargeFiles::suits(const Inode& file) {
  return file.is_file() && file.size > kPrefetchedFileBytes && file.size <= kLargestBytes &&
         file.content != kHiddenContent;
}

// The index comes first. It tells which blocks are here, and lets a reader know which are coming.
void LargeFiles::add(const Inode& file) {
  const auto enqueue = [this, content = Content{file.ino, file.content, file.size}] {
    queue_.push_back({content});
    pump();
  };
  if (!fetcher_.lacks(file.ino, file.content)) return enqueue();
  const FetchContent question{file.ino, file.content, {{0, file.size}}, FetchContent::Parts::index};
  fetcher_.fetch({question}, [enqueue](Fetcher::Outcome&) { enqueue(); });
}

void LargeFiles::pump() {
  while (!queue_.empty() && blocks_in_flight_ < kMaxBlocksInFlight) {
    auto& [content, offset] = queue_.front();
    Gaps gaps = find_gaps(fetcher_, content, offset, std::min(offset + kPieceBytes, content.size));
    offset = gaps.end;
    if (gaps.index || offset == content.size) queue_.pop_front();
    const size_t blocks = gaps.leaves.chunks.size();
    if (blocks == 0) continue;
    blocks_in_flight_ += blocks;
    fetcher_.fetch(std::move(gaps.leaves), [this, blocks](Fetcher::Outcome& outcome) {
      blocks_in_flight_ -= blocks;
      if (outcome.error == EIO || outcome.error == ENOSPC) queue_.clear();
      pump();
    });
  }
}

}  // namespace ahead::client

#include "client/fetch/block_writer.h"

#include <asio/post.hpp>

namespace ahead::client {

void BlockWriter::store(std::vector<Block> blocks, Done done) {
  constexpr size_t kBlocksAtOnce = 16;
  if (waiting_.empty() || waiting_.back().blocks.size() >= kBlocksAtOnce) waiting_.emplace_back();
  for (Block& block : blocks) {
    if (pending_.contains(block.hash)) continue;
    const Block& kept = waiting_.back().blocks.emplace_back(std::move(block));
    if (!kept.hash.empty()) pending_[kept.hash] = kept.bytes;
  }
  waiting_.back().callers.push_back(std::move(done));
  start();
}

std::string_view BlockWriter::find(const Hash& hash) const {
  const auto found = pending_.find(hash);
  return found == pending_.end() ? std::string_view() : found->second;
}

void BlockWriter::start() {
  if (waiting_.empty() || idle_segments_.empty()) return;
  const auto task = std::make_shared<Task>(std::move(waiting_.front()));
  waiting_.pop_front();
  task->loan = segments_.lend(idle_segments_.back());
  idle_segments_.pop_back();
  asio::post(threads_, [this, task, &io = io_, alive = std::weak_ptr(alive_)] {
    for (const auto& [hash, bytes] : task->blocks) {
      if (const std::string_view kept = without_trailing_zeros(bytes); !kept.empty())
        task->hashed.push_back({hash.empty() ? hash_chunk(kept) : hash, kept});
    }
    task->loan.append(task->hashed);
    asio::post(io, [this, task, alive] {
      if (!alive.expired()) finish(*task);
    });
  });
}

void BlockWriter::finish(Task& task) {
  // If the disk was full or the file has been deleted, store() knows what to do.
  const Status stored = segments_.take_back(task.loan) ? Status{} : segments_.store(task.hashed);
  for (const Block& block : task.blocks) pending_.erase(block.hash);
  idle_segments_.push_back(task.loan.number);
  start();
  for (const Done& done : task.callers) done(stored);
  on_stored_();
}

}  // namespace ahead::client

#include "client/fetch/block_writer.h"

#include <asio/post.hpp>

namespace ahead::client {

void BlockWriter::store(std::vector<Block> blocks, Done done) {
  constexpr size_t kBlocksAtOnce = 16;
  if (waiting_.empty() || waiting_.back().blocks.size() >= kBlocksAtOnce) waiting_.emplace_back();
  std::ranges::move(blocks, std::back_inserter(waiting_.back().blocks));
  waiting_.back().callers.push_back(std::move(done));
  start();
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
  idle_segments_.push_back(task.loan.number);
  start();
  for (const Done& done : task.callers) done(stored);
}

}  // namespace ahead::client

// Hashes the blocks of large files and writes them to the cache, off the engine's thread. Those two
// steps take longer than all else that a download costs. It is used on the engine's thread.
#pragma once

#include <asio/io_context.hpp>
#include <asio/thread_pool.hpp>
#include <deque>

#include "client/cache/segments.h"
#include "fs/content/chunk.h"

namespace ahead::client {

struct Block {
  Hash hash;  // empty if it is yet to be worked out
  std::string bytes;
};

class BlockWriter {
 public:
  using Done = std::function<void(Status)>;

  BlockWriter(asio::io_context& io, asio::thread_pool& threads, Segments& segments)
      : io_(io), threads_(threads), segments_(segments) {}

  // `done` is called later, once they are in the cache. Calls may finish out of order.
  void store(std::vector<Block> blocks, Done done);

 private:
  // The work of several calls, for one thread.
  struct Task {
    std::vector<Block> blocks;
    std::vector<Done> callers;
    std::vector<ChunkBytes> hashed;
    Segments::Loan loan;
  };

  void start();
  void finish(Task& task);

  asio::io_context& io_;
  asio::thread_pool& threads_;
  Segments& segments_;
  std::deque<Task> waiting_;
  // Writers of one file take turns in the kernel, so each task that runs has a segment to itself.
  std::vector<uint32_t> idle_segments_{0, 0};
  const std::shared_ptr<bool> alive_ = std::make_shared<bool>();
};

}  // namespace ahead::client

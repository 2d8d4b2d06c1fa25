// The content work of one batch: reading the old blocks that it partly overwrites, hashing the new
// ones and the index chunks above them, and making patches of them for the log. A batch of a few
// kilobytes can ask for a second of this, so it is not done on the sequencer's thread.
//
// Such a batch is judged twice. The first time, if it would pass, the sequencer undoes it, reserves
// its files against other writers, and hands out a job. Any thread runs the job. The second time
// the batch is judged afresh, since its guesses may have gone stale, and takes the job's results.
//
// Invariants: a job writes nothing, so a batch that fails the second time leaves no trace on any
// disk. And its results are used only if each file's content is still what the job began from;
// the reservations are only there so that a large write is not overtaken for ever by small ones.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "fs/content/draft.h"
#include "server/sequencer/state/pending_chunks.h"
#include "server/store/state.h"

namespace ahead::server {

using Drafts = absl::flat_hash_map<Ino, Draft>;

class ContentJob {
 public:
  // The drafts borrow from the batch, which must stay where it is until run() has returned.
  ContentJob(Drafts drafts, const PendingChunks& pending, const State& store);

  uint64_t bytes_to_hash() const { return bytes_to_hash_; }
  // With those that it may read to count holes, which no client can foresee or be refused for.
  uint64_t bytes_to_handle() const { return bytes_to_hash_ + bytes_to_count_; }
  const Drafts& drafts() const { return drafts_; }

  // On any thread.
  void run() { status_ = build(true); }
  // Does the work only if it needs no read from the store, and has few holes to count. Returns
  // whether it did.
  bool run_from_memory();

  // Whether it began from the same contents as `drafts`, which are of the same batch.
  bool fits(const Drafts& drafts) const;

  // The results. It fails only if the store is damaged.
  const Status& status() const { return status_; }
  const std::vector<std::pair<Ino, Hash>>& roots() const { return roots_; }
  // Of the drafts that count them.
  const std::map<Ino, HoleCount>& holes() const { return holes_; }
  std::vector<NewChunk> take_chunks() { return std::move(chunks_); }

 private:
  Status build(bool may_read_store);

  const Drafts drafts_;
  const PendingChunks& pending_;
  const State& store_;
  uint64_t bytes_to_hash_ = 0, bytes_to_count_ = 0;

  Status status_ = Error{EINVAL, "a content job has not been run"};
  std::vector<std::pair<Ino, Hash>> roots_;
  std::map<Ino, HoleCount> holes_;
  std::vector<NewChunk> chunks_;
};

}  // namespace ahead::server

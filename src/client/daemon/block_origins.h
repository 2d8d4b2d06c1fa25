// Knows in which files the server can find the blocks that this client is about to write, so that
// they need not be sent (wire/content/deduplicate.h).
//
// What programs write again is nearly always something that they have lately touched: the file
// that cp has read, the object file that the assembler has just removed, the netlist that a tool
// has truncated. So the files that batches mention become candidates, and their blocks are indexed
// only once a batch writes something large. A job that only reads pays next to nothing.
//
// An origin that is out of date costs a round trip, since the batch is then skipped and sent whole.
// So a version of a file is not offered once an earlier batch has changed it, unless that batch has
// pinned it at the server.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <mutex>

#include "base/clock.h"
#include "client/cache/cache.h"
#include "client/link/session.h"

namespace ahead::client {

// For the engine's thread. The functions that it hands out may run on any; `mutex_` is a leaf.
class BlockOrigins {
 public:
  explicit BlockOrigins(Cache& cache) : cache_(cache) {}

  struct Plan {
    Deduplication deduplication;
    std::vector<Ino> changed;  // the files whose bytes the batch changes
  };
  // For each batch, in the order in which they are submitted. The server is expected to keep files
  // that were removed after `kept_since`.
  Plan plan(const Batch& batch, bool from_a_job, Time kept_since);
  // For each plan, once its batch has been judged.
  void judged(const std::vector<Ino>& changed);
  void note_opened(Ino file) { add_candidate(file); }

 private:
  struct FileVersion {
    Ino ino{};
    Hash root;
    uint64_t size = 0;
    uint64_t changed_by = 0;  // the number of the first batch to change it
    Clock::time_point indexed_at, pinned_until;
    bool is_indexed = false;
    absl::flat_hash_set<uint64_t> indexed_spans;  // until then, the offsets of its lowest indexes
  };
  struct Block {
    std::shared_ptr<FileVersion> version;
    uint64_t offset = 0;
  };
  struct Change {
    bool truncates = false;
    uint64_t written = 0;
  };
  using Changes = absl::flat_hash_map<Ino, Change>;

  void add_candidate(Ino ino);
  Changes read_steps(const Batch& batch, bool from_a_job);
  void index_candidates(const Changes& changes);
  // Returns how many blocks it added.
  size_t index(const Inode& file, bool is_last_chance);
  void pin(const std::shared_ptr<FileVersion>& version);
  std::optional<ChunkOrigin> find(const Hash& hash, uint64_t batch, Time kept_since);

  Cache& cache_;
  uint64_t batches_ = 0;
  std::vector<Ino> candidates_;                      // the latest last
  absl::flat_hash_map<Ino, uint32_t> open_changes_;  // how many unjudged batches change each
  std::deque<std::shared_ptr<FileVersion>> pinned_;  // as at the server

  std::mutex mutex_;
  absl::flat_hash_map<Ino, std::shared_ptr<FileVersion>> versions_;
  absl::flat_hash_map<size_t, Block> blocks_;  // by the start of the hash, which the server checks
};

}  // namespace ahead::client

// Fetches the files of a lent store, from the lender and its helpers at once, and checks each chunk
// of a pack as it comes.
//
// Each source has a thread, which takes the next file whenever it has room for more, so a slow or
// busy server gets less to do. The lender is asked for ranges of its files. A helper has other
// packs, so it is asked for the chunks that the lender's rows place in such a range, by their
// hashes. What lies between those chunks comes from the lender if it is large enough to be a chunk:
// it may be a write that has yet to commit, to which the next round's rows refer.
//
// So the copy of a pack equals the lender's wherever any row can ever point.
#pragma once

#include <mutex>

#include "server/cluster/loan.h"
#include "server/store/pack_index.h"

namespace ahead::server::cluster {

// What is lacking of one file.
struct Tail {
  SnapshotFile file;
  uint64_t from = 0;
};

struct PackRange {
  uint64_t size() const { return end - from; }

  uint64_t from = 0, end = 0;
};

// What only the lender can give, of a range with these chunks: each gap in which a chunk would fit,
// and those at either end, which may be part of one.
std::vector<PackRange> gaps_in(PackRange range, std::span<const PackedChunk> chunks);

class FileFetcher {
 public:
  // Of the store's `all_bytes`, it is to fetch `lacking_bytes`.
  FileFetcher(const Loan& loan, std::string folder, uint64_t all_bytes, uint64_t lacking_bytes,
              std::stop_token stop);

  // Both leave the files' bytes durable. This one asks only the lender, and checks nothing.
  Status fetch(std::vector<Tail> tails);
  // For packs in rising order. A chunk that no server has sound is added to `doubted`: it may be
  // dead. Each pack that has no such chunk goes on the loan's shelf.
  Status fetch_and_check(std::vector<Tail> packs, PackIndex& index, HashSet& doubted);

 private:
  class Worker;
  struct File {
    Tail tail;
    std::vector<PackedChunk> chunks;
    bool has_doubts = false;
  };

  Status run(std::vector<Tail> tails, std::span<const Loan::Helper> helpers);
  // The rest are for the workers. This returns null when no file is left.
  Result<std::shared_ptr<File>> take_file();
  Status account_for(uint64_t bytes);
  Status finish(const File& file);
  // Returns the chunk's sound bytes, or else notes the doubt.
  std::optional<std::string> look_elsewhere(const PackedChunk& chunk, File& file);
  bool holds(const std::function<bool()>& test);  // which is one of the loan's

  const Loan& loan_;
  const std::string folder_;
  const uint64_t all_bytes_;
  std::stop_source stop_;  // also once any worker has failed
  const std::stop_callback<std::function<void()>> on_stop_;

  std::mutex mutex_;  // also for the loan's functions
  uint64_t lacking_bytes_;
  std::vector<Tail> tails_;
  size_t taken_ = 0;
  PackIndex* index_ = nullptr;
  HashSet* doubted_ = nullptr;
  Status status_;
};

// Their sound copies may have to wait in memory.
inline constexpr size_t kMostDamagedChunks = 1024;
// Another try with the same lender would end in the same way.
inline const Error kDamagedCopy{EBADMSG, "the copy is damaged"};

}  // namespace ahead::server::cluster

// Brings what the servers say into the cache.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <unordered_map>

#include "base/clock.h"
#include "client/cache/cache.h"
#include "fs/content/block_hashes.h"
#include "fs/guess.h"
#include "wire/protocol/messages.h"

namespace ahead::client {

void for_each_wrong_guess(const Batch& batch, const Verdict& verdict,
                          const std::function<void(const Guess&)>& visit);

class CacheFiller {
 public:
  // Listings of which only some pages have come, within one answer.
  using Pages = std::unordered_map<Ino, Names>;
  // A full disk has no room for chunks, though the index still takes names.
  struct Taken {
    Status chunks, names;
  };

  explicit CacheFiller(Cache& cache) : cache_(cache), index_(cache.index()) {}

  // An error means that the cache had no room for some of it.
  Taken take(Facts& facts, Pages& pages);
  Status take(Facts& facts);
  void take_xattrs(Ino ino, Version access_version, std::string_view bytes);
  // For what the change stream tells.
  void take_hint(Facts& facts);
  // A job is reading a file that keeps changing. A hint of a large file comes without its bytes, so
  // each would cost the reader a round trip, in which the next would come. They are left out.
  void note_follower(Ino file, Clock::time_point until);

  // Leaves the cache as a job may expect it on hearing the verdict.
  void take(const Batch& batch, BlockHashes& hashes, Judgement& judgement);

  // How much content has come, and how much of it was cached already.
  uint64_t content_bytes() const { return content_bytes_; }
  uint64_t duplicate_bytes() const { return duplicate_bytes_; }

 private:
  Status take_chunks(const std::vector<Chunk>& chunks);
  Status take_names(Names& names, Pages& pages);
  void take_changes(const Names& changes);
  void catch_up(Names& listing) const;
  void take_lists(const std::vector<ListsOf>& all);
  void keep_written_xattrs(const Batch& batch);
  void keep_written(const Batch& batch, BlockHashes& hashes);
  void note_homes_of_unnamed(const Batch& batch);
  void forget(const Guess& wrong);

  Cache& cache_;
  std::map<Ino, Clock::time_point> followed_;
  Index& index_;
  // The latest changes to folders without an exact listing, for listings that they overtook.
  std::deque<Names> recent_changes_;
  size_t recent_names_ = 0;
  uint64_t content_bytes_ = 0;
  uint64_t duplicate_bytes_ = 0;
};

}  // namespace ahead::client

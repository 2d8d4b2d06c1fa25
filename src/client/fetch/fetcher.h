// Asks the servers for facts, puts the answers in the cache, and knows what is on its way.
#pragma once

#include <map>
#include <unordered_set>

#include "client/fetch/cache_filler.h"
#include "client/fetch/link_gauge.h"
#include "client/link/session.h"
#include "fs/content/chunk.h"

namespace ahead::client {

inline constexpr uint64_t kBytesPerInode = 100;  // with its name, as a budget counts it

class BlockWriter;

class Fetcher {
 public:
  struct Order {
    Request::Question question;
    Lane lane = Lane::urgent;
    std::vector<Hash> chunks;  // that it is to bring: one for each of its inodes or ranges
    bool is_survey = false;    // a tree's names alone, which nothing waits for
    // If those chunks are the roots of files: how many of each file's first bytes come too. Nobody
    // could know their hashes.
    uint64_t front = 0;
    // For a path: the names up to another volume are in the cache, and the rest is yet to come.
    std::function<void()> at_junction;
  };

  class Route {
   public:
    virtual void ask(Order order, Session::OnReply on_reply) = 0;
    // Whether trees without content, and orders that name their chunks, may come from the office.
    virtual bool is_shared() const = 0;

   protected:
    ~Route() = default;
  };

  struct Outcome {
    int error = 0;
    bool lost_only_content = false;  // that is ENOSPC, and all names and inodes are in the index
    uint64_t bytes = 0;              // roughly as a FetchTree's budget counts them
    uint64_t content_bytes = 0;
    uint64_t inodes = 0;
    std::optional<Inode> file;  // for a FetchContent, the version that the servers had
    Reply last;                 // of its facts, only what is gone and the access lists
  };
  using Done = std::function<void(Outcome&)>;

  // `on_arrival` is called whenever the cache may hold more, or less is on its way.
  Fetcher(Cache& cache, CacheFiller& cache_filler, BlockWriter& blocks, Route& route,
          std::function<void()> on_arrival)
      : cache_(cache),
        cache_filler_(cache_filler),
        blocks_(blocks),
        route_(route),
        on_arrival_(std::move(on_arrival)) {}

  // `done` is never called before this returns.
  void fetch(Order order, Done done = {});

  // These count only what has been asked of that inode's volume alone, since any other may be down.
  bool is_coming(Ino file, const Hash& chunk) const {
    const auto coming = chunks_.find(volume_of(file));
    return coming != chunks_.end() && coming->second.contains(chunk);
  }
  // The Order::front with which that root is coming, or 0.
  uint64_t coming_front(Ino file, const Hash& root) const;
  // Neither cached nor on its way.
  bool lacks(Ino file, const Hash& chunk) const;
  // Whether a tree that holds the folder is on its way. Its budget may not reach that far.
  bool is_coming(Ino folder) const;

  // How many bytes a guess may cost if it saves a miss.
  uint64_t worth_of_a_miss() const {
    return std::min(gauge_.bytes_per_round_trip(), cache_.segments().capacity() / 64);
  }
  size_t open_bulk_fetches() const { return open_bulk_fetches_; }
  bool is_shared() const { return route_.is_shared(); }
  Cache& cache() const { return cache_; }
  const CacheFiller& cache_filler() const { return cache_filler_; }

 private:
  struct Progress;

  void store_later(const std::shared_ptr<Progress>& progress, std::vector<Chunk> chunks);
  void end_part(Progress& progress);

  Cache& cache_;
  CacheFiller& cache_filler_;
  BlockWriter& blocks_;
  Route& route_;
  std::function<void()> on_arrival_;
  std::map<VolumeId, std::unordered_multiset<Hash>> chunks_;
  std::unordered_multimap<Hash, uint64_t> fronts_;
  std::unordered_multiset<Ino> trees_;
  LinkGauge gauge_;
  size_t open_bulk_fetches_ = 0;
};

// Calls `visit(parent, child)` for each step from `folder` up to the root, as far as is cached.
void climb(const Index& index, Ino folder, auto visit) {
  // A stale cache can hold a cycle.
  for (int depth = 0; depth < 256 && folder != Ino::root; depth++) {
    const Ino parent = index.home_of(folder);
    if (parent == Ino::none) return;
    visit(parent, std::exchange(folder, parent));
  }
}

}  // namespace ahead::client

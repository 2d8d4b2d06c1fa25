// Gets what a waiting program wants into the cache. It asks for exactly that, ahead of all
// prefetching, and tells the program as soon as it is there, whichever answer brought it.
#pragma once

#include <list>
#include <map>

#include "client/fetch/prefetcher.h"
#include "client/fetch/read_ahead.h"

namespace ahead::client {

class DemandFetcher {
 public:
  using Done = std::function<void(int error)>;

  DemandFetcher(Fetcher& fetcher, Prefetcher& prefetcher, const Identity& user)
      : fetcher_(fetcher),
        cache_(fetcher.cache()),
        prefetcher_(prefetcher),
        user_(user),
        read_ahead_(fetcher) {}

  // Readers who wait at the same time share a quarter of the cache, or each would evict what has
  // come for the others. So a reader may be told when only the front of its range is there, and
  // must take that before it asks again.
  enum class Extent : uint8_t { front, whole };
  // A job opens the cache's files by name. The daemon has them open, and can read deleted ones.
  enum class Reader : uint8_t { job, daemon };

  // `done` may be called before this returns.
  void want(Want want, Done done, Extent extent = Extent::front, Reader reader = Reader::job);
  // The cache or what is on its way has changed.
  void look_again();

  uint64_t misses() const { return misses_; }
  size_t waiting() const { return waiters_.size(); }

 private:
  struct Waiter {
    // The mount may be holding the kernel's lock on the folder, and the next volume may be down.
    bool stops_at_junction() const {
      return reader == Reader::daemon && want.kind == Want::Kind::name;
    }

    Want want;
    Done done;
    Extent extent;
    Reader reader;
    uint64_t first_offset = want.offset;
    bool asking = false;
    int answers = 0;             // since it last got further
    uint64_t lost_segments = 0;  // see Segments::lost
    int error = 0;
  };
  using Question = std::tuple<Want::Kind, Ino, std::string>;

  bool has_asked_enough(Waiter& waiter);
  // Each returns the outcome once there is one.
  std::optional<int> advance(const std::shared_ptr<Waiter>& waiter);
  std::optional<int> advance_content(const std::shared_ptr<Waiter>& waiter);

  void count_readers(const Waiter& waiter, int change);
  void stop_sharing(const Waiter& waiter);
  void reveal(Ino file, Done done);
  bool is_part_of_a_tool(Ino file) const;
  bool has_metadata(const Want& want) const;
  std::optional<TreeNode> first_missing(Want& want, bool checks_files = true);
  Request::Question question_for(const Want& want) const;
  void note_successor(const Waiter& waiter, const Inode& file);
  void ask(const std::shared_ptr<Waiter>& waiter, Fetcher::Order order, bool shared);

  Fetcher& fetcher_;
  Cache& cache_;
  Prefetcher& prefetcher_;
  const Identity& user_;
  ReadAhead read_ahead_;
  uint64_t misses_ = 0;
  std::list<std::shared_ptr<Waiter>> waiters_;
  // So that many processes that want one thing ask once. Only while the asker waits: the rest of
  // its path may lead into a volume that is down.
  std::map<Question, const Waiter*> asked_;
};

}  // namespace ahead::client

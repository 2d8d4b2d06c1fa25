// Keeps the link full for a program that reads a large file from one end to the other.
#pragma once

#include "client/fetch/fetcher.h"
#include "fs/content/walk.h"
#include "wire/protocol/local.h"

namespace ahead::client {

// One version of a file's bytes.
struct Content {
  Ino ino{};
  Hash root;
  uint64_t size = 0;
};

// The chunks of a range that are neither cached nor on their way.
struct Gaps {
  Fetcher::Order leaves;      // of FetchContent; empty if `leaves.chunks` is
  uint64_t end = 0;           // how far the search got
  std::optional<Hash> index;  // it stopped at this index chunk, which is not cached
};
Gaps find_gaps(const Fetcher& fetcher, const Content& content, uint64_t offset, uint64_t end);

class ReadAhead {
 public:
  explicit ReadAhead(Fetcher& fetcher) : fetcher_(fetcher) {}

  // A reader waits for the bytes from `offset` to `end`. Those before `asked` have been asked for.
  void missed(const Content& content, uint64_t offset, uint64_t asked, uint64_t end);
  // For a miss in a file that is read all over, as a program is, or a JVM's archive of classes.
  void fetch_around(const Content& content, uint64_t offset);
  // Whether the file has been read at many places and at few of them in order, as a database's is,
  // and `offset` is yet another.
  bool is_another_jump(const Content& content, uint64_t offset) const;

  // Of those who are waiting for content.
  void count_readers(int change) { readers_ += change; }
  // How much may come for one of them before it takes any.
  uint64_t share_of_cache() const;

 private:
  struct Run {
    bool is_of(const Content& other) const {
      return content.ino == other.ino && content.root == other.root;
    }
    bool goes_on_at(uint64_t offset) const;

    Content content;
    uint64_t start = 0;   // where the reader began to read in order
    uint64_t reader = 0;  // where it is now
    uint64_t asked = 0;
    uint64_t goal = 0;
    uint64_t in_flight = 0;
    bool awaits_index = false;
  };

  void pump(const std::shared_ptr<Run>& run);
  bool carry_on(Run& run, const Fetcher::Outcome& outcome) const;

  Fetcher& fetcher_;
  int readers_ = 0;
  std::deque<std::shared_ptr<Run>> runs_;  // the latest first
};

}  // namespace ahead::client

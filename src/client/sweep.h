// Fills the cache with whole subtrees, in name order, as far as its credit goes. It walks what is
// cached, so it asks only for what is missing.
#pragma once

#include "client/fetcher.h"

namespace ahead {

inline constexpr uint64_t kPrefetchedFileBytes = 256 * kKiB;  // larger files are read ahead instead

struct SmallFiles {
  Fetcher::Order order;  // nothing is lacking if it has no `chunks`
  uint64_t bytes = 0;
};
// Takes files off the front until about `bytes` of lacking content have been found.
SmallFiles take_small_files(const Fetcher& fetcher, std::deque<Ino>& files, uint64_t bytes);

class Sweep {
 public:
  struct Policy {
    // Whether to fetch files' content now.
    std::function<bool()> wants_content;
    // Whether content should come with its folder. If not, it follows a round trip later, but for
    // what the cache turns out to have.
    std::function<bool()> expects_new_content;
  };

  Sweep(Fetcher& fetcher, const Identity& user, Policy policy)
      : fetcher_(fetcher), index_(fetcher.cache().index()), user_(user), policy_(policy) {}

  void add_first(Ino folder) { folders_.push_front(folder); }
  void add_last(Ino folder) { folders_.push_back(folder); }
  // Puts first about `bytes` of content: what follows `file` in its folder, then what is below
  // `area`. Files that were visited before count too, since they may have been evicted.
  void add_neighbours(Ino file, Ino area, uint64_t bytes);
  // Starts at once, whatever the credit, and goes no further than `budget`.
  void fetch_now(Ino folder, uint64_t budget);

  void grant(uint64_t bytes) { credit_ += bytes; }
  // Good only for names and inodes, which it lets run ahead of content.
  void grant_for_names(uint64_t count) { name_credit_ += count * kBytesPerInode; }
  void pump();
  // Forgets the credit, the plans, and what has been visited.
  void reset();

  uint64_t content_bytes() const { return content_bytes_; }  // fetched or on their way
  bool may_list(const Inode& folder) const { return user_.may(R_OK | X_OK, folder); }

 private:
  struct Entry {
    std::string_view name;
    Ino ino{};
    bool is_folder = false;
  };

  std::vector<Entry> entries_of(Ino folder) const;

  void visit(Ino folder);
  bool fetch_folders();
  bool fetch_files(std::deque<Ino>& files);
  void fetch_trees(std::vector<Ino> folders, int64_t& purse, uint64_t budget, bool planned);
  void settle(uint64_t content_reserved, const Fetcher::Outcome& outcome);

  Fetcher& fetcher_;
  Index& index_;
  const Identity& user_;
  Policy policy_;
  int64_t credit_ = 0;
  int64_t name_credit_ = 0;
  int64_t content_bytes_ = 0;
  size_t in_flight_ = 0;
  std::deque<Ino> folders_;
  std::vector<Ino> parked_;  // in a tree that is on its way
  std::unordered_set<Ino> seen_;
  std::deque<Ino> neighbours_;
  std::deque<Ino> files_;
};

}  // namespace ahead

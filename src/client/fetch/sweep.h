// Fills the cache with a subtree, as far as its credit goes: where programs have been, and then in
// the order of paths. It walks what is cached, so it asks only for what is missing.
#pragma once

#include <map>

#include "client/fetch/fetcher.h"

namespace ahead::client {

inline constexpr uint64_t kPrefetchedFileBytes = 256 * kKiB;  // larger files are read ahead instead

// Its inode, if it is small and its content is neither cached nor on its way.
std::optional<Inode> lacking_content(const Fetcher& fetcher, Ino file);

struct SmallFiles {
  Fetcher::Order order;  // nothing is lacking if it has no `chunks`
  uint64_t bytes = 0;
};
// Takes files off the front until about `bytes` of lacking content have been found.
SmallFiles take_small_files(const Fetcher& fetcher, std::deque<Ino>& files, uint64_t bytes);

class Sweep : public std::enable_shared_from_this<Sweep> {
 public:
  struct Policy {
    // Whether to fetch files' content now.
    std::function<bool()> wants_content;
    // Whether content should come with its folder. If not, it follows a round trip later, but for
    // what the cache turns out to have.
    std::function<bool()> expects_new_content;
    // Calls pump() on each sweep, since one may wait for a tree that another asked for.
    std::function<void()> on_fetched;
  };

  // With no `top`, it fetches only what it is told to.
  Sweep(Fetcher& fetcher, const Identity& user, Ino top, Policy policy);

  // Puts that subfolder of the top first, and carries on after the latest one.
  void enter(Ino subfolder);
  // Puts first about `bytes` of content: what follows `file` in its folder, then what is below
  // `area`. Files that were visited before count too, since they may have been evicted.
  void add_neighbours(Ino file, Ino area, uint64_t bytes);
  // Puts these files first.
  void add_next(const std::deque<Ino>& files);
  // Puts first the file of that name in every folder that is or will be visited.
  void add_namesakes(const std::string& name);
  // Starts at once, whatever the credit, and goes no further than `budget`.
  void fetch_now(std::vector<Ino> folders, uint64_t budget);

  void grant(uint64_t bytes) { credit_ += bytes; }
  // Good only for names and inodes, which it lets run ahead of content.
  void grant_for_names(uint64_t count) { name_credit_ += count * kBytesPerInode; }
  void pump();

  Ino top() const { return top_; }
  uint64_t content_bytes() const { return content_bytes_; }  // fetched or on their way
  bool may_list(const Inode& folder) const { return user_.may(R_OK | X_OK, folder); }

 private:
  // By their paths below the top, in which each name follows a zero byte.
  using Folders = std::map<std::string, Ino>;

  struct Entry {
    std::string_view name;
    Ino ino{};
    bool is_folder = false;
  };

  std::vector<Entry> entries_of(Ino folder) const;
  Folders::node_type take_next(Folders& folders) const;
  void visit(const std::string& path, Ino folder);
  void add_named(Ino folder, std::string_view name);
  // These return false if there is nothing to do.
  bool fetch_folders();
  bool fetch_unfilled();
  bool fetch_files(std::deque<Ino>& files);
  void fetch_trees(std::vector<Ino> folders, int64_t& purse, uint64_t budget, Folders planned);
  void settle(uint64_t content_reserved, const Fetcher::Outcome& outcome);

  Fetcher& fetcher_;
  Index& index_;
  const Identity& user_;
  Ino top_;
  Policy policy_;
  int64_t credit_ = 0;
  int64_t name_credit_ = 0;
  int64_t content_bytes_ = 0;

  std::vector<std::string> entered_;  // the latest last
  Folders unvisited_;
  Folders parked_;    // in a tree that is on its way
  Folders unfilled_;  // visited, but lacking content
  std::unordered_set<Ino> visited_;
  std::deque<Ino> files_;  // of the folders that are being filled
  std::deque<Ino> neighbours_;
  std::vector<std::string> namesakes_;
};

}  // namespace ahead::client

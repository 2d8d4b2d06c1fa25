#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <deque>
#include <memory>

#include "fs/content/walk.h"
#include "server/store/audience.h"
#include "server/store/difference.h"
#include "server/store/state.h"

namespace ahead::server {

// Answers one request from a snapshot, a Reply at a time, so that a long answer takes little memory
// and can wait for a slow client. Send a Reply only if the state is still sound.
class Fetch {
 public:
  Fetch(const State& state, const Identity& user, Handles& handles,
        const Request::Question& question, bool with_office_keys = false);

  Reply next();

 private:
  struct Listing {
    Ino folder{};
    Version version = 0;
    bool searchable = false;
    uint64_t names_left = 0;  // by the folder's own count
    std::string from;         // the key at which the next page starts; empty for the first
  };
  struct Walk {
    TreeWalk tree;
    FetchContent::Parts parts{};
  };

  void begin(const FetchInodes& question);
  void begin(const FetchPath& question);
  void begin(const FetchListing& question);
  void begin(const FetchTree& question);
  void begin(const FetchContent& question);
  void begin(const FetchXattrs& question);
  void begin(const FetchOutline& question);
  void begin(const FetchBackup& question);
  void begin(const ListRevocations& question);
  void begin(const ListLosses& question);
  void begin(const FetchVersions& question);
  void begin(const auto&) { refuse(EINVAL); }
  void refuse(int error) { reply_.error = error; }

  // Each does a bounded piece of what is left.
  void stop_at_volume(Ino root);
  bool step();
  void step_walk();
  Result<std::string> index_chunk(const TreeNode& node);
  void step_listing();
  void step_inodes();
  void step_difference();
  void step_versions();
  bool is_private_to_another(const InodeRow& file);
  bool step_tree();

  const InodeRow* folder_row(Ino ino);
  std::vector<std::optional<InodeRow>> load(const std::vector<Ino>& inos) const;
  // Tells the client about it. Empty, with the error set, if it is missing or out of reach.
  std::optional<InodeRow> open(Ino ino);
  void tell(const InodeRow& row);
  void tell_with_content(const InodeRow& row);
  void tell_close(const InodeRow& file);
  // Null if the client wants none, or the folder has none.
  OfficeKey* tell_office_key(Ino folder);
  void offer_to_office(const InodeRow& file);
  void want_chunk(const Inode& inode);  // of one block
  void read_wanted_chunks();
  void list(const InodeRow& row);
  void count(size_t bytes) { reply_bytes_ += bytes, spent_ += bytes; }

  const State& state_;
  const Identity user_;
  Handles& handles_;
  absl::node_hash_map<Ino, std::optional<InodeRow>> folders_;  // those that `reach_` has asked for
  Reach reach_;
  std::optional<Audiences> audiences_;
  absl::flat_hash_map<Ino, size_t> office_key_of_;  // its place in the present Reply

  SessionId session_{};
  absl::flat_hash_map<StreamId, bool> is_anothers_;

  uint64_t content_up_to_ = 0;
  uint64_t budget_ = UINT64_MAX;
  uint64_t spent_ = 0;
  bool descends_ = false;
  bool everything_ = false;
  bool refuses_lists_ = false;  // an older program's backup would silently lack them
  bool digests_ = false;
  bool with_closes_ = false;

  // What is left, in the order in which it is done.
  std::vector<Hash> wanted_chunks_;
  std::deque<Walk> walks_;
  std::optional<Listing> listing_;
  std::unique_ptr<Difference> difference_;
  std::deque<Ino> inos_;
  std::deque<FolderLease> leased_;
  std::vector<Ino> leased_files_;
  bool leases_linked_files_ = false;
  std::deque<Ino> unvisited_;

  absl::flat_hash_map<int, std::pair<Hash, std::string>> last_index_;  // at each height
  absl::flat_hash_set<Hash, std::hash<Hash>> sent_;
  bool missed_any_ = false;
  bool walled_any_ = false;
  bool found_any_ = false;
  Reply reply_;
  size_t reply_bytes_ = 0;
};

}  // namespace ahead::server

// Decides what to fetch before it is wanted.
//
// A miss costs a round trip, in which the link could have carried megabytes. So each miss earns
// credit, the more the more there have been, and so does using what is cached. A folder in which
// several subfolders have had misses becomes a scope, which is swept on the credit earned in it. A
// scope whose content goes unread gets only names and inodes, and the files of a name that has been
// missed in several folders. A small job so fetches little, and a large one soon fills the link.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <chrono>

#include "base/clock.h"
#include "client/fetch/reading_order.h"
#include "client/fetch/replay.h"
#include "client/fetch/sweep.h"
#include "client/fetch/toolchains.h"

namespace ahead::client {

class Prefetcher {
 public:
  Prefetcher(Fetcher& fetcher, const Identity& user)
      : fetcher_(fetcher), index_(fetcher.cache().index()), user_(user) {}

  // Knowing beats guessing, so misses earn nothing until this has arrived.
  void expect(const WorkingSet& working_set);
  // Fetches the names below the folder in which a job works, which is a path from the root.
  void survey(std::string_view path);
  // `waiting` is how many others wait too.
  void missed(const Want& want, size_t waiting);
  // A program has relied on that aspect of the inode. Follow a run of these with end_of_uses().
  void used(const Inode& inode, Aspect aspect);
  void end_of_uses();
  Toolchains& toolchains() { return toolchains_; }

  // Changes have gone unheard, so one wrong fact in a folder suggests that it has others.
  void missed_changes();
  void guessed_wrong(Ino folder);

 private:
  struct Scope {
    std::shared_ptr<Sweep> sweep;
    uint64_t read_bytes = 0;
    size_t most_waiting = 0;
    ReadingOrder order;

    bool content_pays() const;
  };

  struct Trail {
    uint32_t misses = 0;
    absl::flat_hash_set<Ino> entered;  // subfolders with a miss in or below them
    absl::flat_hash_set<Ino> large;    // files in it that have been missed or prefetched
  };

  // What has been learned since the client was last idle.
  struct Episode {
    uint64_t misses = 0;
    std::map<Ino, Scope> scopes;  // Ino::none is for what lies in no other
    Scope* latest = nullptr;      // to have had a miss
    std::unordered_map<Ino, Trail> trails;
    std::map<std::string, absl::flat_hash_set<Ino>> folders_by_name;  // in which it was missed
    std::vector<std::string> common_names;
    absl::flat_hash_set<Ino> read, looked_at, surveyed;
    uint64_t read_bytes = 0;
    uint64_t large_credit = 0;
    uint64_t content_before = 0, duplicates_before = 0;  // the CacheFiller's counts
    Clock::time_point last_event;
  };

  struct Miss {
    Scope* scope = nullptr;  // the innermost
    Ino area{};              // the subfolder of that in which the miss is
    uint64_t grant = 0;
  };

  void keep_episode();
  Scope& open_scope(Ino folder);
  Miss count_miss(Ino folder, size_t waiting);
  void count_name(std::string_view name, Ino folder);
  std::vector<Ino> unlisted_siblings(const Inode& folder, uint32_t most) const;
  void hurry_names(const Inode& folder);
  void missed_names(const Inode& folder, const Miss& miss);
  void missed_content(Ino file, Ino folder, const Miss& miss);
  void missed_large(const Want& want);
  void credit_large(const Inode& file);
  void pump();
  bool has_room() const;
  bool expects_new_content() const;

  Fetcher& fetcher_;
  Index& index_;
  const Identity& user_;
  LargeFiles large_{fetcher_};
  Replay replay_{fetcher_, large_};
  Toolchains toolchains_{fetcher_, user_};
  Episode episode_;
  std::optional<absl::flat_hash_set<Ino>> refreshed_;  // since changes were last missed
};

}  // namespace ahead::client

// Decides what to fetch before it is wanted.
//
// A miss costs a round trip, in which the link could have carried megabytes. So each miss earns
// credit, the more the more there have been, and so does using what was fetched. The credit is
// spent near the misses: on the folder itself, and on any folder in which several subfolders have
// had misses. A small job so fetches little, and a large one soon has the link to itself.
#pragma once

#include <chrono>

#include "client/replay.h"
#include "client/sweep.h"

namespace ahead {

class Prefetcher {
 public:
  Prefetcher(Fetcher& fetcher, const Identity& user);

  // Knowing beats guessing, so misses earn nothing until this has arrived.
  void expect(const Habit& habit);
  void missed_names(Ino folder);
  void missed_content(Ino file);
  // A program has relied on that aspect of the inode. Follow a run of these with pump().
  void used(const Inode& inode, Aspect aspect);
  void pump();

  // Changes have gone unheard, so one wrong fact in a folder suggests that it has others.
  void missed_changes();
  void guessed_wrong(Ino folder);

 private:
  struct Trail {
    uint32_t misses = 0;
    std::vector<Ino> entered;  // subfolders with a miss in or below them; the first few
  };

  // What has been learned since the client was last idle.
  struct Episode {
    uint64_t misses = 0;
    std::unordered_map<Ino, Trail> trails;
    std::unordered_set<Ino> read, looked_at;
    uint64_t used_bytes = 0;
    uint64_t content_before = 0, duplicates_before = 0;  // the Intake's counts
    std::chrono::steady_clock::time_point last_event;
  };

  struct Miss {
    uint64_t grant = 0;
    Ino area{};  // the nearest folder around it whose siblings have had misses too, if any
  };

  void keep_episode();
  Miss count_miss(Ino folder);
  bool wants_content() const;
  bool expects_new_content() const;

  Fetcher& fetcher_;
  Index& index_;
  Sweep sweep_;
  Replay replay_;
  Episode episode_;
  std::optional<std::unordered_set<Ino>> refreshed_;  // since changes were last missed
};

}  // namespace ahead

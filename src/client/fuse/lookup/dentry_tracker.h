// Where the kernel has each folder. It answers getcwd and ".." from that without asking, so when
// somebody else moves a folder, the daemon walks its new path, on which the kernel moves it too.
#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <map>
#include <thread>

#include "base/clock.h"
#include "base/mutex.h"
#include "client/fuse/kernel/self_access.h"
#include "client/fuse/share/share.h"

namespace ahead::client::mount {

struct Place {
  Ino folder{};
  std::string name;

  auto operator<=>(const Place&) const = default;
};

class DentryTracker {
 public:
  DentryTracker(Share& share, SelfAccess& self_access);
  ~DentryTracker();

  // The kernel counts how often it has been told of a folder, and gives that back as it forgets.
  void told(Ino folder, const Place& place);
  void forgot(Ino folder, uint64_t times);
  // By a call on the mount, so that the kernel knows.
  void renamed(const Place& from, const Place& to, bool exchanged);
  void removed(const Place& place);

  // What a name was found to lead to, perhaps nothing. True if the kernel has that elsewhere.
  bool saw(const Place& place, Ino found);
  // Somebody has been refused this name, or given a stand-in. The kernel drops it, but has moved
  // nothing.
  void refused(const Place& place);
  // Waits for one try, but not for long: the caller may hold a lock that the kernel needs for it.
  void correct_now(Ino folder);
  // Whether the kernel may have moved it while a call that we now hear of was on its way.
  bool has_just_moved(Ino folder);
  // The parent that it had as it was removed, if it is known to have been.
  Ino removed_from(Ino folder);
  // Whether the kernel has been told of it for this user, and remembers it.
  bool knows(Ino folder);
  // By the cache, from the share's root, with a slash before each name.
  Result<std::string> path_of(Ino ino, bool fresh = false, Place* own = nullptr);

 private:
  struct Known {
    Place place;
    Place last_seen;  // which a doubt does not take away
    Ino removed_from{};
    uint64_t times = 0;
    int tries_left = 0;  // in doubt, unless 0
    uint64_t tries = 0;
    Clock::time_point moved_at;
  };

  // Each volume has its own, since any may be down. The thread lives only while there is work.
  struct Corrector {
    bool has_work() const { return !doubtful.empty() || !unchecked.empty(); }

    std::deque<Ino> doubtful;
    std::map<Ino, Place> unchecked;  // working folders, and those above them
    bool is_running = false;
    std::jthread thread;
  };

  void doubt(Ino folder) AHEAD_REQUIRES(mutex_);
  void put(Ino folder, const Place& place) AHEAD_REQUIRES(mutex_);
  Ino take(const Place& place) AHEAD_REQUIRES(mutex_);
  void note_working_folders();
  // Doubts those that are no longer in their places.
  void check_places(const std::map<Ino, Place>& places);
  void start_correctors(std::stop_token stop);
  void correct_doubtful(Corrector& corrector, std::stop_token stop);
  // Where the kernel has it afterwards. ENOENT if it has been removed.
  Result<Place> correct(Ino folder, bool fresh);
  Result<Place> place_of(const Inode& folder);
  Result<Place> recall_place_of(const Inode& folder);

  Share& share_;
  SelfAccess& self_access_;
  Mutex mutex_;
  std::condition_variable_any changed_;
  std::map<Ino, Known> folders_ AHEAD_GUARDED_BY(mutex_);
  std::map<Place, Ino> occupants_ AHEAD_GUARDED_BY(mutex_);
  bool news_lost_ AHEAD_GUARDED_BY(mutex_) = false;
  uint64_t renames_ AHEAD_GUARDED_BY(mutex_) = 0;
  std::map<VolumeId, Corrector> correctors_ AHEAD_GUARDED_BY(mutex_);
  std::jthread starter_;
};

}  // namespace ahead::client::mount

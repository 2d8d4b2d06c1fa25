// Tells the watchers of one volume what has been saved there. It has a thread of its own, since any
// volume may be down.
//
// News is only a hint. So the watches take turns to be compared with what the servers have, and all
// are after a gap. A difference is told a moment later, unless its news has come meanwhile. So is
// a close that the servers have stored, after the changes that led up to it.
#pragma once

#include <deque>

#include "base/mutex.h"
#include "client/fuse/inotify/echoes.h"
#include "client/fuse/inotify/watch.h"

namespace ahead::client::mount {

struct WatchedMount : MountParts {
  EchoPlayer& echoes;
};

class VolumeWatches {
 public:
  explicit VolumeWatches(const WatchedMount& mount);

  // It may wait for the servers. The `place` may be unknown.
  static Result<Watch> prepare(const WatchedMount& mount, const Inode& inode, const Place& place);

  // These are for any thread. They do not wait, and take effect in their order.
  void add(Watch watch);
  // For one that may have been set a while ago, with the news that it would then have missed.
  void adopt(Ino ino, std::vector<SavedChange> missed);
  void drop(Ino ino);
  void hear(const SavedChange& change);

 private:
  using Kind = SavedChange::Kind;
  // An echo that has given EBUSY.
  struct Postponed {
    std::function<Status()> echo;
    Clock::duration pause, longest_pause;
    Clock::time_point due;
  };

  void post(std::function<void()> task);
  void run(const std::stop_token& stop);
  void do_tasks();

  void insert(Watch watch);
  void erase(Ino ino);
  void put(Watch& folder, const std::string& name, const Watch::Entry& entry);
  Watch* find(Ino ino);

  // A change that `is_owed` is told even if the watch shows it already.
  void pass_on(const SavedChange& change, bool is_owed = false);
  void pass_on_name(SavedChange change);
  void announce_name(const SavedChange& change);
  void pass_on_change(const SavedChange& change, bool is_owed);
  bool tell(const Place& place, const SavedChange& change, Kind kind);
  void end(Watch& watch);
  void attempt(const Place& place, Kind kind, bool is_folder, std::function<Status()> echo);
  void retry_postponed();
  Status echo_in(Ino folder, const std::function<Status(const EchoPlayer::Folder&)>& echo);

  void check_some();
  bool has_ended(const Watch& watch, const std::set<Ino>& gone) const;
  std::vector<SavedChange> differences(Watch& watch);
  void tell_doubted();

  const WatchedMount mount_;

  Mutex mutex_;
  std::condition_variable_any has_tasks_;
  std::deque<std::function<void()>> tasks_ AHEAD_GUARDED_BY(mutex_);
  bool has_gap_ AHEAD_GUARDED_BY(mutex_) = false;

  // These are the thread's alone.
  std::map<Ino, Watch> watches_;
  std::set<std::pair<Ino, Place>> names_;  // all their entries, by inode
  std::map<std::pair<Place, Kind>, Postponed> postponed_;
  std::deque<std::pair<Clock::time_point, Ino>> doubts_;                 // with when they are due
  std::deque<std::pair<Clock::time_point, SavedChange>> stored_closes_;  // likewise
  Ino last_checked_{};
  size_t urgent_checks_ = 0;  // of so many watches, which follow without a rest
  Clock::time_point next_check_;
  std::jthread thread_;
};

}  // namespace ahead::client::mount

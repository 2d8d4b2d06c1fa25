// Lets an IDE or a build tool that watches the mount with inotify hear what colleagues and jobs do.
//
// The change stream and the jobs' verdicts say what has been saved, and each change to something
// that is watched is played to the kernel as an echo (echoes.h). The servers tell a user nothing of
// a folder that they may not list. This class finds the watches, and hands them and the news to
// their volume's thread (volume_watches.h).
//
// The kernel does not say what is watched. Most watches show in the look-up of their path. One on
// "." or on the mount's root makes no request, and is found in /proc/PID/fdinfo.
//
// On a shared host, echoes are played only on mirrors (mirrors.h), and a user's thread starts with
// their first.
#pragma once

#include "base/mutex.h"
#include "client/fuse/inotify/volume_watches.h"

namespace ahead::client::mount {

class Watchers {
 public:
  explicit Watchers(const WatchedMount& mount) : mount_(mount) {}
  ~Watchers();

  // Once SelfAccess has begun.
  void begin();
  void end();
  // False on a shared host, and on a read-only mount, where the kernel refuses every echo.
  bool can_tell() const;
  // From any thread, before the look-up of a watch's last name is answered. An error refuses it.
  Status note_watch(const Inode& inode, const Place& place);
  // Likewise for a mirror's, on a shared host. `user` is the uid there.
  Status note_mirror(const Inode& inode, uid_t user);

 private:
  void start(uid_t user);
  Status add(const Inode& inode, const Place& place);
  void hear(const std::vector<SavedChange>& changes);
  void run(const std::stop_token& stop);
  void look_for_watches(const std::stop_token& stop);
  // Null after the end, and while no thread can be started.
  VolumeWatches* watches_for(Ino ino) AHEAD_REQUIRES(mutex_);

  const WatchedMount mount_;
  std::atomic_flag has_refused_;
  std::mutex starting_;  // for the start and end of thread_
  uid_t user_ = 0;

  Mutex mutex_;
  std::condition_variable_any has_unclaimed_;
  std::map<VolumeId, VolumeWatches> volumes_ AHEAD_GUARDED_BY(mutex_);
  std::map<Ino, Clock::time_point> known_
      AHEAD_GUARDED_BY(mutex_);  // with the time of their latest look-up
  std::vector<SavedChange> unclaimed_
      AHEAD_GUARDED_BY(mutex_);  // until the next look_for_watches()
  bool has_ended_ AHEAD_GUARDED_BY(mutex_) = false;

  Clock::time_point earliest_look_, latest_look_;  // the thread's alone
  std::jthread thread_;
};

}  // namespace ahead::client::mount

// Has the kernel tell its inotify watchers of a change that was made elsewhere.
//
// FUSE has no message for that: the kernel reports only the calls that pass through it. So the
// daemon makes a like call on its own mount, an *echo*, and answers it as if it had been carried
// out. No request of the daemon's own ever changes the share.
//
// For the echo of a new name, the kernel is first told that the name is absent, and for that of a
// removed one, that it leads to a *phantom*, a node that stands for no file. Nobody else can reach
// a phantom, since the kernel asks about every name at every use.
#pragma once

#include <fuse_lowlevel.h>

#include <map>
#include <set>

#include "base/mutex.h"
#include "client/fuse/inode/handles.h"
#include "client/fuse/lookup/dentry_tracker.h"

namespace ahead::client::mount {

// Those of the user whose programs watch.
struct MountParts {
  Share& share;
  SelfAccess& self_access;
  DentryTracker& dentries;
  Handles& handles;
};

class EchoPlayer {
 public:
  struct Folder {
    Ino ino{};
    std::string path;  // as DentryTracker::path_of gives it
  };
  // See mirrors.h. A Folder then needs no path.
  virtual bool plays_on_mirrors() const = 0;
  // These give ESTALE if the path no longer leads to the folder. They give EBUSY, and do nothing,
  // if the name's file is in use here and would lose its name in /proc/PID/exe, or for getcwd.
  virtual Status new_name(const Folder& folder, const std::string& name, bool is_folder,
                          const std::string& former_name) = 0;
  virtual Status removed_name(const Folder& folder, const std::string& name, bool is_folder) = 0;
  virtual Status change(const Folder& folder, const std::string& name, Ino ino,
                        SavedChange::Kind kind) = 0;
  virtual Status change(Ino file, SavedChange::Kind kind) = 0;
  // Ends the watches on an inode that has been removed. Those on a folder first hear that the
  // `names` have gone, of which each says whether it was a folder's.
  virtual Status end(Ino ino, bool is_folder, const std::map<std::string, bool>& names) = 0;
  // Has the kernel drop what it wrongly remembers of a path.
  virtual Status look_up(const std::string& path) = 0;

 protected:
  ~EchoPlayer() = default;
};

// Plays them on the real inodes.
class Echoes final : public EchoPlayer {
 public:
  // To remove this attribute is the echo of a change of mode, owner or times. The kernel itself
  // would refuse a `user.` one for a symlink, a FIFO or another's sticky folder.
  static constexpr char kAttribute[] = "system.echo";

  explicit Echoes(const MountParts& mount) : mount_(mount) {}

  bool plays_on_mirrors() const override { return false; }
  Status new_name(const Folder& folder, const std::string& name, bool is_folder,
                  const std::string& former_name) override;
  Status removed_name(const Folder& folder, const std::string& name, bool is_folder) override;
  Status change(const Folder& folder, const std::string& name, Ino ino,
                SavedChange::Kind kind) override;
  Status change(Ino file, SavedChange::Kind kind) override;
  Status end(Ino ino, bool is_folder, const std::map<std::string, bool>& names) override;
  Status look_up(const std::string& path) override;

  // The rest is for the handlers of requests. What a look-up by the daemon is to find, if it
  // belongs to an echo. Its `ino` is 0 if the name is to be absent.
  std::optional<fuse_entry_param> answer(pid_t thread, const Place& place);
  bool is_playing(pid_t thread);
  // The answer to the request that would change a name.
  Status admit(pid_t thread);
  // Answers the echo's last request with `reply`, and waits until the kernel has acted on that.
  void finish(pid_t thread, const std::function<void()>& reply);
  static fuse_entry_param phantom(bool is_folder);
  // A program has looked the file up in order to open it, and then has done so. The first is false
  // if an echo may have taken the kernel's entry from under it, so that it had better walk again.
  bool note_opening(Ino file, const Place& place, pid_t thread);
  void note_opened(pid_t thread);
  // A program may be about to work in the folder. Returns once no echo has taken its entry.
  void note_entering(Ino folder);

 private:
  using Answers = std::map<Place, fuse_entry_param>;
  struct Play {
    Ino folder{};
    Answers answers;
    Clock::time_point began = Clock::now();
    std::set<Ino> displaced;
    bool was_busy = false;
    bool is_over = false;  // but for giving the kernel the true names again
  };

  // `call` is given the folder's descriptor, and is otherwise as for SelfAccess::run.
  Status play(const Folder& folder, Answers answers, const std::function<bool(int)>& call);
  bool is_working_folder(Ino ino);
  // By any name, if the place is empty.
  bool is_open(Ino file, const Place& place);
  bool await_displacement(Ino file);

  const MountParts mount_;
  Mutex mutex_;
  std::map<pid_t, std::shared_ptr<Play>> plays_ AHEAD_GUARDED_BY(mutex_);
  std::condition_variable has_ended_;
  std::map<Ino, Clock::time_point> displaced_
      AHEAD_GUARDED_BY(mutex_);  // with the end of their echoes, or max() until then
  std::map<Ino, Clock::time_point> entered_
      AHEAD_GUARDED_BY(mutex_);  // with when /proc will surely show that

  Mutex openings_mutex_;  // after mutex_
  // An open that fails is never noted, so these are given up after a while.
  std::map<pid_t, std::pair<Ino, Clock::time_point>> openings_ AHEAD_GUARDED_BY(openings_mutex_);
  std::map<Ino, std::set<Place>> opened_as_ AHEAD_GUARDED_BY(openings_mutex_);
  size_t sweep_at_ AHEAD_GUARDED_BY(openings_mutex_) = 0;
};

}  // namespace ahead::client::mount

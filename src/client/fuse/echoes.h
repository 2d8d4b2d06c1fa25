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

#include "client/fuse/dentry_tracker.h"

namespace ahead::client::mount {

struct MountState;

class Echoes {
 public:
  struct Folder {
    Ino ino{};
    std::string path;  // as DentryTracker::path_of gives it
  };
  // To remove this attribute is the echo of a change of mode, owner or times.
  static constexpr char kAttribute[] = "user.echo";

  explicit Echoes(MountState& mount) : mount_(mount) {}

  // These are for one thread. They give ESTALE if the path no longer leads to the folder. The first
  // two give EBUSY, and do nothing, while the name's file is in use here: it would lose its name in
  // /proc/PID/exe, or for getcwd.
  Status new_name(const Folder& folder, const std::string& name, bool is_folder,
                  const std::string& former_name);
  // `ended` is the inode that has gone with it, if its own watchers are to hear of that.
  Status removed_name(const Folder& folder, const std::string& name, bool is_folder,
                      Ino ended = Ino::none);
  Status change(const Folder& folder, const std::string& name, Ino ino, SavedChange::Kind kind);
  Status change(Ino file, SavedChange::Kind kind);

  // The rest is for the handlers of requests. What a look-up by the daemon is to find, if it
  // belongs to an echo. Its `ino` is 0 if the name is to be absent.
  std::optional<fuse_entry_param> answer(pid_t thread, const Place& place);
  // The answer to the request that would change a name.
  Status admit();
  // Answers the echo's last request with `reply`, and waits until the kernel has acted on that.
  void finish(const std::function<void()>& reply);
  static fuse_entry_param phantom(bool is_folder);
  // A program has looked the file up in order to open it, and then has done so. The first is false
  // if an echo may have taken the kernel's entry from under it, so that it had better walk again.
  bool note_opening(Ino file, pid_t thread);
  void note_opened(pid_t thread);

 private:
  using Answers = std::map<std::string, fuse_entry_param>;

  // `call` is given the folder's descriptor, and is otherwise as for SelfAccess::run.
  Status play(const Folder& folder, Answers answers, const std::function<bool(int)>& call);
  bool is_working_folder(const Place& place);
  bool is_open(Ino file);
  bool await_displacement(Ino file);

  MountState& mount_;
  std::mutex mutex_;
  pid_t thread_ = 0;    // that is making an echo
  uint64_t ended_ = 0;  // how many have
  Ino folder_{};
  Answers answers_;
  bool was_busy_ = false;
  std::condition_variable has_ended_;
  std::map<Ino, Clock::time_point> displaced_;  // with the end of their echoes, or max() until then

  std::mutex openings_mutex_;  // after mutex_
  // An open that fails is never noted, so these are given up after a while.
  std::map<pid_t, std::pair<Ino, Clock::time_point>> openings_;
};

}  // namespace ahead::client::mount

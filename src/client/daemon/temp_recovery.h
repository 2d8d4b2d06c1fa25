// Opens the guarded $TMPDIRs of jobs whose supervisors have died: see wire/local/redo_replay.h.
#pragma once

#include <deque>
#include <future>
#include <memory>
#include <mutex>

#include "wire/local/redo_replay.h"

namespace ahead::client {

// While it lives, this thread of a shared host's daemon has only that user's rights to files. In a
// user's own daemon it changes nothing.
class FileRightsOf {
 public:
  explicit FileRightsOf(uid_t user);
  FileRightsOf(const FileRightsOf&) = delete;
  ~FileRightsOf();

  // The group is not known beforehand. New files get that of the folder that the job made.
  void join_group_of(const TempPlace& place) const;

 private:
  uid_t user_;
};

// A place as some process sees it, which may have a /tmp of its own.
class SeenPlace {
 public:
  // The same place under a path that means it for us, as long as this lives.
  struct Reached {
    Fd parent;
    TempPlace place;
    uid_t owner = 0;
  };

  // It touches no file system but /proc. The process may end afterwards.
  SeenPlace(TempPlace place, pid_t process);

  const TempPlace& as_named() const { return place_; }
  // With this thread's rights. It follows no link, and looks up no name on the device `barred`.
  Result<Reached> reach(dev_t barred = 0) const;

 private:
  // An open namespace keeps its mounts attached.
  struct View {
    Fd root, mounts;
  };

  TempPlace place_;
  std::shared_ptr<View> view_;  // null if it is ours, or closed to us
};

// One at a time, on a thread that lives only while there is work. Any thread may call it.
class TempRecovery {
 public:
  using Done = std::function<void(Status)>;

  TempRecovery(uid_t user, FenceStreamIn fence) : user_(user), fence_(std::move(fence)) {}

  // `done` must not wait.
  void recover(SeenPlace place, Done done);
  // Waits for the present one, whose fence must be failing by now. No `done` is called afterwards.
  void stop();

 private:
  void work();
  Status recover_now(const SeenPlace& seen, const FileRightsOf& rights) const;

  const uid_t user_;
  const FenceStreamIn fence_;
  std::mutex mutex_;
  std::deque<std::pair<SeenPlace, Done>> queue_;  // the first is under way
  bool is_stopped_ = false;
  std::future<void> worker_;
};

}  // namespace ahead::client

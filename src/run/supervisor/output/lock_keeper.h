// Holds the job's real locks on local files: see run/state/local_locks.h.
//
// A flock or an OFD lock belongs to an open file description, and the supervisor has a descriptor
// of the very one that the job uses. An ordinary fcntl lock belongs to a table of descriptors, and
// ends when any descriptor of its file in that table is closed. So each process's locks
// get a thread with a table of its own. OFD locks could have stood in for them, but an outsider's
// F_GETLK would then give the pid -1, and a program that signals the holder would signal everybody.
//
// It blocks for a lock only for a moment, and is used only on the releaser's thread.
#pragma once

#include <list>
#include <map>

#include "base/fd.h"
#include "run/state/job.h"
#include "run/supervisor/output/worker.h"

namespace ahead::run {

class LockKeeper {
 public:
  LockKeeper();

  // Takes, frees or tests a lock. Its answer's error is EAGAIN if another lock is in the way.
  LockAnswer lock(const LocalChange& change);
  // The description's last holder has closed it.
  void unlock_all(const Description& owner);

 private:
  // A thread with its own table of descriptors. It is used again when its locks have ended. If no
  // further thread can be started, one holds the locks of several processes.
  struct Holder {
    Worker thread{Worker::Start::later};
    bool has_table = false;
    pid_t process = 0;                            // or 0 if it serves several
    std::map<Ino, std::map<Position, int>> open;  // by file, and by Description::opened_at
  };

  bool make_ready(Holder& holder);
  Holder* holder_for(const Description& owner, pid_t process);
  int lend(Holder& holder, const Fd& file);
  LockAnswer block_with_waiters(Holder& holder, int fd, const Mutation& lock);
  LockAnswer lock_as_process(const LocalChange& change);

  Fd sender_, receiver_;  // a pair of sockets that take descriptors to the holders
  std::list<Holder> holders_;
  std::map<const Description*, Holder*> by_owner_;
};

}  // namespace ahead::run

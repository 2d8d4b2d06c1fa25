// Notices a local name that an outsider frees while the job's creation of it is on its way.
//
// In `mkdir /tmp/lock; n=$(cat share/count)`, the servers check the read of the count half a round
// trip before the supervisor makes the folder. If another job held that lock then, and has since
// saved a new count and removed the folder, the mkdir works although the read was not under it.
// So a folder is watched with inotify from before a batch that makes a name in it is sent, and the
// creation fails if anybody else has removed that name meanwhile. The process then goes back, and
// makes it for itself.
//
// watch() is for the main thread, and the rest for the releaser's.
#pragma once

#include <map>
#include <mutex>
#include <string>

#include "base/fd.h"
#include "run/supervisor/batches/draft.h"

namespace ahead::run {

class NameWatch {
 public:
  // Before a batch is sent, or sent again. Its sinks must have arrived.
  void watch(const BatchRange& batch);
  // Comes before each change is made. It also says yes if it cannot tell.
  bool was_freed_by_outsider(const LocalChange& change);
  // The change could not be made after all.
  void note_failed(const LocalChange& change);

 private:
  struct Name {
    uint64_t freed_at = 0;  // by `events_heard_`
    int own_removals = 0;   // whose events have yet to be read
  };
  struct Folder {
    int watch = -1;
    Position last_creation = 0;
    std::map<std::string, Name, std::less<>> names;
  };

  void read_events();
  void forget_confirmed();

  std::mutex mutex_;
  Fd events_;
  std::map<Ino, Folder> folders_;
  std::map<int, Folder*> by_watch_;
  std::map<Position, uint64_t> sent_at_;  // of each creation, by `events_heard_`
  uint64_t events_heard_ = 0, events_lost_at_ = 0;
  bool is_removal_counted_ = false;  // of the change that is being made
};

}  // namespace ahead::run

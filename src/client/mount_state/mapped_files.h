// The files whose pages a program on the mount may have mapped and stored to. Only the kernel has
// those stores, and it saves whole pages, over any write that has gone round it. So jobs read and
// write such a file through the mount, for as long as LeaseTable::mapped lists it.
//
// A job may have written to the file just before it was listed. That write is either saved before
// the kernel is given its first page, or is refused, so that the job makes it again through the
// mount. An append needs neither, since the kernel saves no page beyond the end that it knows.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "base/clock.h"
#include "wire/local/cache_view.h"
#include "wire/protocol/messages.h"
#include "wire/protocol/steps.h"

namespace ahead::client {

// Has the stores to a file's mappings saved, and holds its argument until then. It must not wait.
using SaveStores = std::function<void(std::shared_ptr<void>)>;

// For the engine's thread.
class MappedFiles {
 public:
  // The last of so many removals ends it.
  void add(Ino file, SaveStores save_stores);
  void remove(Ino file);
  // False while a job's change to its bytes awaits a verdict. After that, jobs' are refused.
  bool try_to_close(Ino file);

  // The files that a job's batch overwrites, each with whether it leaves a write unfinished.
  using Changes = std::map<Ino, bool>;
  Changes note_sending(const Batch& batch);
  void note_verdict(const Changes& changes, bool has_passed);
  bool would_be_undone(const Step& step) const;
  // The files whose stores must be saved before the step: it reads one, or gives one a new path or
  // time.
  std::set<Ino> stores_before(const Step& step, const CacheView& cache) const;
  // Calls `done`, on any thread, once those of all the batch's steps are. False if there are none.
  bool save_stores_before(const Batch& batch, const CacheView& cache,
                          std::function<void()> done) const;

 private:
  struct File {
    int count = 0;
    bool is_closed = false;
    SaveStores save_stores;
  };

  void forget_abandoned_writes();

  std::map<Ino, File> files_;
  std::multiset<Ino> unjudged_;
  // Those whose last part has yet to pass, each with the time of its latest. Any part may expire,
  // and be sent again.
  std::map<Ino, Clock::time_point> long_writes_;
};

}  // namespace ahead::client

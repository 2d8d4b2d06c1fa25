// The files that are open on the mount and have lost writes there. Their writer must not give one a
// new path, where it may take the place of a good version. The mount judges that, and a job does
// not: so a job's rename or link that may be such is refused, and the job then asks the mount.
#pragma once

#include <functional>
#include <set>

#include "wire/local/cache_view.h"
#include "wire/protocol/steps.h"

namespace ahead::client {

// A job's change for which this holds is left to the mount. It is called on the client's own
// thread, and must not wait.
using ConcernsLoss = std::function<bool(const Mutation&, const CacheView&)>;

// It also asks the mount about losses that have outlasted their files' descriptors.
//
// For the engine's thread.
class LossyFiles {
 public:
  void heed(ConcernsLoss concerns_loss) { concerns_loss_ = std::move(concerns_loss); }
  void add(Ino file) { files_.insert(file); }
  void remove(Ino file) { files_.erase(files_.find(file)); }

  // Tells which steps of one batch of a job's are such.
  std::function<bool(const Step&)> test_for(std::function<bool(Ino)> is_open_in_job,
                                            const CacheView& cache) const;

 private:
  std::multiset<Ino> files_;
  ConcernsLoss concerns_loss_;
};

}  // namespace ahead::client

#pragma once

#include <chrono>
#include <condition_variable>
#include <map>

#include "base/mutex.h"
#include "fs/volume.h"

namespace ahead::client::mount {

// Caps the unsaved writes of the whole mount. A volume that is down may take all of that, so each
// volume may always have a little. The methods take the file that is written.
class WriteBudget {
 public:
  bool has_room();
  void wait_for_room(Ino file);
  void spend(Ino file, size_t bytes);
  void refund(Ino file, size_t bytes);
  size_t spent();
  void count_batches(int change);
  void wait_for_verdicts(std::chrono::seconds at_most);

 private:
  Mutex mutex_;
  std::condition_variable refunded_;
  size_t spent_ AHEAD_GUARDED_BY(mutex_) = 0;
  std::map<VolumeId, size_t> spent_in_ AHEAD_GUARDED_BY(mutex_);
  int batches_ AHEAD_GUARDED_BY(mutex_) = 0;  // awaiting a verdict
};

}  // namespace ahead::client::mount

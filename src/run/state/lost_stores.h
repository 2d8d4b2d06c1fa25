// The latest times that the mount could not save a job's stores to a mapped file. A store has no
// call to fail, and munmap never does, so the program may believe in a copy that does not exist.
// Until msync or fsync has told it otherwise, the job destroys nothing, and cannot succeed. The
// error of a close does not count, since most programs ignore that.
#pragma once

#include <atomic>
#include <utility>

#include "fs/inode.h"
#include "run/state/lock_annotations.h"

namespace ahead::run {

struct LostStores {
  struct Loss {
    Ino ino;
    int error;
    bool is_untold;
  };

  void add(const Loss& loss) REQUIRES_JOB_LOCK {
    latest[count % std::size(latest)] = loss;
    untold += loss.is_untold;
    count++;
  }
  void note_told(Ino file) REQUIRES_JOB_LOCK {
    for (Loss& loss : latest) {
      if (loss.ino == file) untold -= std::exchange(loss.is_untold, false);
    }
  }

  std::atomic<uint32_t> count, untold;
  Loss latest[64];
};

}  // namespace ahead::run

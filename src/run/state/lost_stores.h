// The latest times that the mount could not save a job's stores to a mapped file. A store has no
// call to fail, and munmap never does, so the program may believe in a copy that does not exist.
// Until msync or fsync has told it otherwise, the job destroys nothing, and cannot succeed. The
// error of a close does not count, since most programs ignore that.
#pragma once

#include <atomic>
#include <utility>

#include "fs/inode.h"
#include "run/state/lock_annotations.h"
#include "wire/local/lease_table.h"

namespace ahead::run {

// The files that the job has ever had mapped for writing. It takes no lock.
struct StoredFiles {
  void add(Ino file) {
    if (filter.might_have(file)) return;
    has_any = true;
    for (const uint32_t bit : decltype(filter)::bits_of(file))
      filter.words[bit / 64] |= uint64_t{1} << bit % 64;
  }

  std::atomic<bool> has_any;
  FileFilter<1 << 16> filter;
};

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
  // For stores that may have gone with the daemon, by a process of that process group. The prompt
  // of `ahead shell` and its other commands have not counted on them. So there the loss is only for
  // the rest of that group and their children, each of which is killed if it destroys anything.
  void add_for_ended_mount(Ino file, pid_t group) REQUIRES_JOB_LOCK;
  // Takes in the daemon's LostPages. Only those count that were lost while the job had the file
  // mapped, so this comes before a mapping begins or ends.
  void hear() REQUIRES_JOB_LOCK;

  std::atomic<Time> heard_through;
  std::atomic<uint32_t> count, untold;
  std::atomic<uint32_t> killed_mappers;  // whose stores are not yet known to be saved or lost
  std::atomic<bool> has_marked_processes;
  Loss latest[64];
};

}  // namespace ahead::run

// The last files of which the mount could not save pages that the kernel had written back. A job
// cannot rely on asking the mount: any fsync may have used up the error, and the mount forgets it
// with the file's last handle, as when the mapper has been killed.
#pragma once

#include <atomic>

#include "fs/inode.h"

namespace ahead::inline wire {

struct LostPages {
  struct File {
    std::atomic<Ino> ino;
    std::atomic<int> error;
    std::atomic<Time> at;  // by the steady clock, so that a new daemon's times go on from here
  };

  // One caller at a time, before the kernel is answered.
  void add(Ino ino, int error, Time now) {
    File* place = files;
    for (File& file : files) {
      if (place->ino != ino && (file.ino == ino || file.at < place->at)) place = &file;
    }
    place->ino = ino, place->error = error;
    last = place->at = now > last ? now : last + 1;
  }
  void clear() {
    for (File& file : files) file.at = 0;
    last = 0;
  }

  std::atomic<Time> last;
  File files[64];
};

}  // namespace ahead::inline wire

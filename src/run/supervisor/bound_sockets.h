// See run/runtime/syscalls/former_sockets.h.
#pragma once

#include <vector>

#include "run/supervisor/start/region.h"

namespace ahead::run {

class BoundSockets {
 public:
  // It lets go of those whose names have been removed.
  void keep(Fd socket) REQUIRES_JOB_LOCK {
    SupervisorFiles& files = job().supervisor_files;
    files.remove(std::erase_if(kept_, is_removed));
    if (!files.has_room(SupervisorFiles::Claim::optional)) return;
    files.add(1);
    kept_.push_back(std::move(socket));
  }

 private:
  static bool is_removed(const Fd& socket) {
    const CacheView cache(reinterpret_cast<const void*>(kIndexAddress));
    struct stat status;
    Inode inode;
    return stat_without_asking(socket.get(), status) == 0 &&
           cache.find_inode(Ino{status.st_ino}, inode) && inode.links == 0;
  }

  std::vector<Fd> kept_;
};

}  // namespace ahead::run

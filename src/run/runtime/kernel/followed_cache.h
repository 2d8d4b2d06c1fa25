// The cache of whichever daemon serves the job by now: see run/supervisor/daemon_line.h.
//
// After a restart each process maps the new daemon's index in place of the old one, which stays as
// that daemon left it. It does so as a call begins, as it takes the job's lock, and before it looks
// for an inode or a name. So once a saved change has left the overlay, everybody finds it in the
// cache. A chunk is right whichever index it is found in.
#pragma once

#include "run/state/job.h"

namespace ahead::run {

void follow_restarted_daemon();
inline void follow_daemon() {
  if (job().daemon.restarts != 0) [[unlikely]]
    follow_restarted_daemon();
}

// The mount point is then a bare folder or a dead mount, or has a device that we do not know yet.
bool is_daemon_away();
// Returns 0 once it is not, or kRestart.
long await_daemon();

struct FollowedCache : CacheView {
  using CacheView::CacheView;

  bool find_inode(Ino ino, Inode& inode) const {
    return follow_daemon(), CacheView::find_inode(ino, inode);
  }
  std::optional<Ino> find_name(Ino folder, std::string_view name) const {
    return follow_daemon(), CacheView::find_name(folder, name);
  }
  std::optional<Listing> list(Ino folder, std::span<char> buffer) const {
    return follow_daemon(), CacheView::list(folder, buffer);
  }
};

}  // namespace ahead::run

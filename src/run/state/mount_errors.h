// A job outlasts its daemon, but a file that is open on the mount does not. This is
// what the runtime and the supervisor both need to know, to go on with one that the job has
// inherited: see run/runtime/syscalls/inherited_calls.h.
#pragma once

#include <cerrno>

#include "run/state/job.h"

namespace ahead::run {

// Of a file of the share. It keeps its mount's device number from being used again.
inline bool is_on_former_mount(int fd) {
  struct stat status;
  return job().daemon.restarts > 0 && stat_without_asking(fd, status) == 0 &&
         status.st_dev != job().settings.device;
}

// A daemon that is being stopped gives EIO.
inline bool is_daemons_end(long result) {
  return result == -ENOTCONN || result == -ECONNABORTED ||
         (result == -EIO && (job().daemon.is_away || lease_table().has_stopped));
}

// Says whether a call that has failed on the mount is to be made again, once the daemon and the
// servers answer.
class MountRetries {
 public:
  // Once the mount has given up on a write, after the client's patience, that open file gives EIO
  // for good. So only a call that changes nothing can outlast an outage too.
  explicit MountRetries(bool outlasts_outages) : outlasts_outages_(outlasts_outages) {}

  bool allow(long result) {
    constexpr int kMostForOneDaemon = 3;  // the error may have another cause
    const uint32_t now = job().daemon.restarts;
    const bool has_new_daemon = std::exchange(restarts_, now) != now;
    if (has_new_daemon) count_ = 0;
    return (is_daemons_end(result) || (result == -EIO && (outlasts_outages_ || has_new_daemon))) &&
           ++count_ <= kMostForOneDaemon;
  }

 private:
  bool outlasts_outages_;
  uint32_t restarts_ = job().daemon.restarts;
  int count_ = 0;
};

}  // namespace ahead::run

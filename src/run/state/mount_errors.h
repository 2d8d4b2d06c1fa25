// A job outlasts its daemon, but a file that is open on the mount does not. This is what the
// runtime and the supervisor both need to know about a call that has failed there.
//
// Only the daemon can say what became of a change. The file's bytes and times cannot, since a
// colleague may have seen the change and undone it. So a change is made again only if it provably
// had no effect, and otherwise whoever made it is ended.
#pragma once

#include <cerrno>

#include "run/state/job.h"

namespace ahead::run {

// Why a process cannot go on.
enum class MountLoss : uint8_t { none, change, stores, socket, mapping };
const char* describe(MountLoss loss);

// The job numbers its daemons' mounts from 0. This one may have ended already.
inline uint32_t present_mount() { return job().daemon.restarts; }
// As far as the supervisor has heard.
inline bool has_ended(uint32_t mount) { return mount < job().daemon.ended_mounts; }
// Asks the kernel whether that mount's daemon still answers.
bool is_serving(uint32_t mount);

// Of a file of the share. It keeps its mount's device number from being used again.
inline bool is_on_former_mount(int fd) {
  struct stat status;
  return job().daemon.restarts > 0 && stat_without_asking(fd, status) == 0 &&
         status.st_dev != job().settings.device;
}

// A daemon that is stopped in an outage gives EIO.
inline bool is_daemons_end(long result) {
  return result == -ENOTCONN || result == -ECONNABORTED ||
         (result == -EIO && (job().daemon.is_away || lease_table().has_stopped));
}

// fsync. A stopping daemon may fail that though it has saved all. It says so only if no open file
// has lost a write, and this one is still open, so then its word decides.
inline long save_on_mount(long fd) {
  const long result = sys(SYS_fsync, fd);
  return result == -EIO && lease_table().has_stopped ? -ENOTCONN : result;
}

// Why a call has failed on the mount.
enum class MountFailure : uint8_t {
  none,      // it has not, or the error is the call's own answer
  given_up,  // EIO: the client's patience may have run out, with the request on its way
  stopped,   // the daemon has saved all that it took, and had not taken the failed request
  crashed,   // the daemon has gone without saying that
};

// For a call that began under `mount`. A stopping daemon refuses changes for some seconds before it
// knows whether it can save the rest, so this may wait that long. With `may_be_foreign`, the call
// only reads from the share, and has another descriptor that could give such an error.
MountFailure diagnose(uint32_t mount, long result, bool may_be_foreign = false);

// Whether a failed call that changes the share with one request, or stops at its first failed one,
// has provably had no effect. The kernel gives ENOTCONN for a request that it has not sent, and
// ECONNABORTED for one that it may have.
inline bool had_no_effect(MountFailure failure, long result) {
  return failure == MountFailure::stopped || result == -ENOTCONN;
}

// Says whether a call that is safe to repeat is made again, once the daemon and the servers answer.
class MountRetries {
 public:
  bool allow(MountFailure failure) {
    constexpr int kMostForOneDaemon = 3;  // EIO may also be for good, as after a lost lock
    if (const uint32_t now = present_mount(); std::exchange(mount_, now) != now) count_ = 0;
    return failure != MountFailure::none && ++count_ <= kMostForOneDaemon;
  }

 private:
  uint32_t mount_ = present_mount();
  int count_ = 0;
};

}  // namespace ahead::run

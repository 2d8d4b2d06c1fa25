#pragma once

#include "run/supervisor/start/options.h"
#include "wire/local/daemon_socket.h"
#include "wire/local/exit_hold.h"
#include "wire/local/mount_table.h"

namespace ahead::run {

inline constexpr char kSilentDaemon[] = "the client daemon does not answer";

// A job's connection to the daemon whose mount holds the current folder, or is nearest to it.
struct JobClient {
  static Result<JobClient> connect(const JobOptions& options);

  // The runtime walks the share's paths by itself, and knows nothing of what the kernel would do
  // differently on the way. Empty unless that matters here, so that the job must use the plain
  // mount.
  std::string why_paths_need_kernel() const;
  // See wire/local/exit_hold.h.
  Result<Fd> hold_exit(uint64_t flags = 0) const;
  // Sets `exit_hold` and `mount_root`.
  Status attach_supervisor();

  MountEntry mount;                 // of the whole share
  std::vector<MountEntry> aliases;  // the other places where it, or a part of it, is mounted
  DaemonSocket socket;
  JobWelcome welcome;
  JobHello hello;
  bool starts_on_share = false;
  // The supervisor's. Without the second, another file system could get a dead mount's device.
  Fd exit_hold, mount_root;
};

// For LinkReport::loss.
Error lost_writes(int error);

}  // namespace ahead::run

#pragma once

#include "local/daemon_socket.h"
#include "local/mount_table.h"
#include "supervisor/start/options.h"

namespace ahead {

// A job's connection to the daemon whose mount holds the current folder.
struct JobClient {
  static Result<JobClient> connect(const JobOptions& options);

  MountEntry mount;
  DaemonSocket socket;
  JobWelcome welcome;
};

}  // namespace ahead

#pragma once

#include <chrono>

#include "wire/local/mount_table.h"
#include "wire/protocol/status.h"

namespace ahead::tools {

struct EarlierStatus {
  ClientStatus status;
  std::chrono::duration<double> ago{};
};

// Lines for a person. With an earlier status, they show rates too.
std::vector<std::string> describe(const std::string& mount_point, const ClientStatus& status,
                                  const std::optional<EarlierStatus>& earlier);

// Asks the daemon behind that mount. It is defined beside `ahead status`, in client_commands.cc.
Result<ClientStatus> ask_status(const MountEntry& mount);

}  // namespace ahead::tools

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

// For a user's text: it is cut short, and cannot move a terminal's cursor.
std::string on_one_line(std::string text);
// In place of the last lines on a terminal, and otherwise after them.
void draw(const std::vector<std::string>& lines);

}  // namespace ahead::tools

// Each family of commands, from the file of the same name.
#pragma once

#include "base/config/command_line.h"

namespace ahead::tools {

std::vector<Command> backup_commands();
std::vector<Command> client_commands();
std::vector<Command> cluster_commands();
std::vector<Command> delegated_commands();
std::vector<Command> transfer_commands();
std::vector<Command> load_commands();
std::vector<Command> office_commands();
std::vector<Command> doctor_commands();
std::vector<Command> quota_commands();
std::vector<Command> reserve_commands();
std::vector<Command> setup_commands();
std::vector<Command> share_commands();
std::vector<Command> snapshot_commands();
std::vector<Command> standby_commands();
std::vector<Command> user_commands();
std::vector<Command> volume_commands();
std::vector<Command> vouch_commands();

}  // namespace ahead::tools

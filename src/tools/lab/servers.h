#pragma once

#include "base/config/command_line.h"
#include "tools/lab/lab.h"
#include "wire/trust/authority.h"

namespace ahead::tools::lab {

// Gives each server its folder. `settings` are further lines for its TOML file.
Status create_servers(const Lab& lab, const Authority& authority,
                      const std::vector<std::string>& settings);

// Those lines of its TOML file that do not depend on its part in the cluster.
std::vector<std::string> common_settings(const Lab& lab, int server,
                                         const std::vector<std::string>& settings);
// As the administrator's commands would be given them.
Arguments arguments_for(const Lab& lab);

// Once they run: puts their groups in the table of volumes.
Status announce_groups(const Lab& lab);

// `which` is "all", "leader", "leader:PATH", or numbers such as "2" or "1,3".
Result<std::vector<int>> choose_servers(const Lab& lab, const std::string& which);

// `action` is kill, stop, pause, resume, wipe or start.
Status act_on_servers(const Lab& lab, const std::vector<int>& servers, const std::string& action);

void kill_servers(const Lab& lab);

}  // namespace ahead::tools::lab

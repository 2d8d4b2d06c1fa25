#pragma once

#include "tools/lab/link_emulator.h"
#include "wire/trust/authority.h"

namespace ahead::tools::lab {

struct NewClient {
  LinkChange link;                    // its name is the client's
  Grant grant;                        // in its certificate; the daemon runs as the lab's user
  std::chrono::seconds skew{};        // how far the daemon's clock is ahead
  std::vector<std::string> settings;  // further lines for its TOML file
};

// Returns once it has connected and mounted the share.
Status add_client(const Lab& lab, const NewClient& client);

// `action` is kill, stop, pause, resume or start, which finds the cache as it was left.
Status act_on_client(const Lab& lab, const std::string& name, const std::string& action);

Status check_client_exists(const Lab& lab, const std::string& name);

// And unmounts them.
Status kill_clients(const Lab& lab);

}  // namespace ahead::tools::lab

// The first group's servers, as its sequencer last named them. With these a daemon can start after
// every machine in its configuration has been replaced.
#pragma once

#include "client/daemon/config.h"

namespace ahead::client {

// None if `servers` has been edited since, for it may now lead to another cluster.
std::vector<std::string> load_members(const ClientConfig& config);
void save_members(const ClientConfig& config, const std::vector<std::string>& members);

}  // namespace ahead::client

// Turns a standby's server into one that founds its group on the stores that it has.
//
//   <data>/promotion              the order, until it has been carried out
//   <credentials>/promoted/       a server's credentials, and from then on the sign that it serves.
//                                 They outlast the loss of its data, as any server's do
//
// Each step can be done again, so a server that is killed goes on where it was.
#pragma once

#include "server/cluster/peers/config.h"
#include "server/cluster/peers/messages.h"
#include "server/frontend/config.h"
#include "server/store/state.h"

namespace ahead::server::volumes::standby {

bool has_order(const ServerConfig& config);
Status save_order(const ServerConfig& config, const cluster::PromoteStandby& order);
// Once no mirror runs.
Status carry_out_order(const ServerConfig& config);

bool is_promoted(const ServerConfig& config);
// Changes the configuration of such a server to that with which it serves.
Status take_up_promotion(ServerConfig& config, std::optional<cluster::ClusterConfig>& peers);

// What follows the cut in the root volume. It is the same on each server.
Result<std::string> entry_of_promotion(const State& root, const cluster::PromoteStandby& order);
// What follows it in any volume of a drill.
Result<std::string> entry_of_drill(const State& state, const cluster::PlacedVolume& volume,
                                   const cluster::DrillStandby& drill);

}  // namespace ahead::server::volumes::standby

// For commands whose DIR is the folder that `ahead cluster init` made.
#pragma once

#include "base/config/command_line.h"
#include "base/fd.h"
#include "client/link/direct_link.h"

namespace ahead::tools {

// If not, it may be one with the credentials of `ahead user add --backup`.
bool is_cluster_folder(const Arguments& arguments);
// A change of the servers, or of a volume's name, is checked against what it finds, so two must not
// overlap. The turn lasts until the result is closed.
Result<Fd> await_turn(const Arguments& arguments);
std::string authority_of(const Arguments& arguments);
// One certificate serves the whole command, so the servers' audit logs show it under one serial.
Result<std::shared_ptr<Tls>> administrator_tls(const std::string& authority_folder);
// An administrator's if the folder has the authority, and otherwise those of a server that it
// holds.
Result<std::shared_ptr<Tls>> strongest_tls(const std::string& folder);
// Tells this cluster's authority from any other, also with a backup's credentials.
Result<Hash> authority_fingerprint(const Arguments& arguments);
// Each site has a folder in `cluster`, with its addresses/ and each server-N/. The first site's is
// `cluster` itself. The serving one is the one that commands work on.
std::string folder_of_site(const std::string& cluster, SiteNumber site);
Result<SiteNumber> serving_site(const std::string& cluster);
Status set_serving_site(const std::string& cluster, SiteNumber site);
// If it cannot be told which that is, the path leads nowhere.
std::string serving_folder(const std::string& cluster);
// Where clients reach each server of the site with that folder, by its number.
Result<std::map<uint32_t, std::string>> addresses_in(const std::string& site_folder);
// From "host" or "host:port", with the port for clients. The one for peers comes next.
Result<std::vector<std::string>> peer_addresses_for(const std::vector<std::string>& words);
// Where clients reach that server, as the folder has it.
Result<std::string> listed_address(const Arguments& arguments, const std::string& number);
Result<std::vector<std::string>> client_addresses(const Arguments& arguments);

// With a server's credentials, and so as root, or else with a backup's. The command must have
// --patience, which is the default for `patience`.
Result<std::unique_ptr<client::DirectLink>> reach_as_administrator(
    const Arguments& arguments, VolumeId volume = VolumeId::root,
    std::optional<Clock::duration> patience = std::nullopt);
// The same, for the volume whose root is PATH. It fails unless the cluster is at version 7.
Result<std::unique_ptr<client::DirectLink>> reach_volume(const Arguments& arguments);

}  // namespace ahead::tools

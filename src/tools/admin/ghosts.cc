#include "tools/admin/ghosts.h"

#include <filesystem>
#include <iostream>
#include <thread>

#include "base/log.h"
#include "server/cluster/peers/caller.h"
#include "tools/admin/volumes.h"

namespace ahead::tools {
namespace {

using namespace std::chrono_literals;
using server::cluster::Caller;

Status add_ghosts(Caller& caller, const std::vector<std::string>& servers, const VolumeEntry& below,
                  VolumeId above, Ghosts& ghosts) {
  const Error silence{ETIMEDOUT, "its sequencer does not answer"};
  bool is_lost = false;
  const auto has_sequencer = [&](const std::vector<VolumeStatus>& all) {
    const auto one = std::ranges::find(all, below.id, &VolumeStatus::id);
    is_lost = one != all.end() && one->is_lost;
    return one != all.end() && one->is_sequencer;
  };
  if (!caller.ask_until(control_addresses(servers), server::cluster::AskVolumes{}, 2s,
                        has_sequencer))
    return silence;
  if (is_lost) return {};
  const auto routes =
      control_addresses(servers, server::cluster::name_of(below.id, below.generation));
  std::filesystem::path path = below.path;
  for (const Ino folder : below.above) {
    path = path.parent_path();
    if (volume_of(folder) != above) continue;
    const auto take = [&](const UpdateGhost& ghost) {
      ghosts.emplace(path.empty() ? "" : "/" + path.native(), ghost.folder);
      return true;
    };
    if (!caller.ask_until(routes, server::cluster::AskGhost{folder}, 2s, take)) return silence;
  }
  return {};
}

void warn_of_unknown_rights(const std::string& volumes, const Error& why) {
  std::cerr << "The folders above " << volumes
            << " get the backup's rights, though they may have been closed since (" << why.message
            << ").\n";
}

}  // namespace

Result<Ghosts> ghosts_of_folders_in(const Arguments& arguments, VolumeId volume,
                                    Clock::duration patience) {
  const auto root = reach_as_administrator(arguments);
  AHEAD_TRY(root);
  if (volume == VolumeId::root) {
    const Status heard = await_forgotten_groups(arguments, **root);
    if (!heard) warn_of_unknown_rights("other groups' volumes", heard.error());
  }
  const auto table = read_volume_table(arguments, **root);
  AHEAD_TRY(table);
  const auto tls = strongest_tls(arguments.text("DIR"));
  AHEAD_TRY(tls);
  const auto listed = client_addresses(arguments);
  AHEAD_TRY(listed);
  Caller caller(*tls);
  Ghosts ghosts;
  std::map<GroupId, Status> groups;
  for (const VolumeEntry& below : table->volumes) {
    if (!below.is_attached || std::ranges::count(below.above, root_of(volume)) == 0) continue;
    Status& asked = groups[below.group];
    // A group that has lost its disks may know only servers that have been replaced since.
    if (asked && below.group != kFirstGroup) offer_table(arguments, **root, below.id);
    std::vector<std::string> servers = table->servers_of(below.id);
    // A table that another group has given back may name group 1's lost servers.
    if (below.group == kFirstGroup) std::ranges::copy(*listed, std::back_inserter(servers));
    for (const auto end = Clock::now() + patience; asked; std::this_thread::sleep_for(100ms)) {
      const Status added = add_ghosts(caller, servers, below, volume, ghosts);
      if (added) break;
      if (Clock::now() > end) asked = added;
    }
    if (!asked) warn_of_unknown_rights("/" + below.path, asked.error());
  }
  return ghosts;
}

}  // namespace ahead::tools

#include "tools/backup/ghosts.h"

#include <filesystem>
#include <iostream>
#include <thread>

#include "base/log.h"
#include "server/cluster/peers/caller.h"
#include "tools/backup/restore_plan.h"
#include "tools/control/volumes.h"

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

// It may have been finished, and used, just before the table was lost. If it has no root, it has no
// copies of folders either.
Result<bool> has_root(const Arguments& arguments, const VolumeEntry& half_made,
                      Clock::duration patience) {
  const auto link = reach_as_administrator(arguments, half_made.id, patience);
  AHEAD_TRY(link);
  return (*link)->welcome().root.is_folder();
}

}  // namespace

Result<Ghosts> ghosts_of_folders_in(const Arguments& arguments, VolumeId volume,
                                    Clock::duration patience) {
  const auto root = reach_as_administrator(arguments);
  AHEAD_TRY(root);
  if (volume == VolumeId::root) AHEAD_TRY(await_forgotten_groups(arguments, **root));
  const auto table = read_volume_table(arguments, **root);
  AHEAD_TRY(table);
  const auto tls = strongest_tls(arguments.text("DIR"));
  AHEAD_TRY(tls);
  const auto listed = client_addresses(arguments);
  AHEAD_TRY(listed);
  Caller caller(*tls);
  Ghosts ghosts;
  for (const VolumeEntry& below : table->volumes) {
    if (std::ranges::count(below.above, root_of(volume)) == 0 || below.is_deleted() ||
        below.path.ends_with(kAbandoned) || !table->find_group(below.group))
      continue;
    // A group that has lost its disks may know only servers that have been replaced since.
    if (below.group != kFirstGroup) offer_table(arguments, **root, below.id);
    std::vector<std::string> servers = table->servers_of(below.id);
    // A table that another group has given back may name group 1's lost servers.
    if (below.group == kFirstGroup) std::ranges::copy(*listed, std::back_inserter(servers));
    const bool may_skip = names_number(arguments, "--without-group", below.group);
    const Clock::duration wait = may_skip ? 0s : patience;
    const auto has_ghosts =
        below.is_attached ? true : has_root(arguments, below, std::max<Clock::duration>(wait, 2s));
    if (has_ghosts && !*has_ghosts) continue;
    Status asked = has_ghosts ? Status() : has_ghosts.error();
    for (const auto end = Clock::now() + wait; has_ghosts; std::this_thread::sleep_for(100ms)) {
      asked = add_ghosts(caller, servers, below, volume, ghosts);
      if (asked || Clock::now() > end) break;
    }
    if (asked) continue;
    if (!may_skip) {
      return Error{asked.error().code,
                   concat("only /", below.path, " knows whether the folders above it have been ",
                          "closed since the backup, and ", asked.error().message, ": start group ",
                          below.group, ", or give --without-group ", below.group,
                          " to give them the backup's rights")};
    }
    std::cerr << "The folders above /" << below.path
              << " get the backup's rights, though they may have been closed since.\n";
  }
  return ghosts;
}

}  // namespace ahead::tools

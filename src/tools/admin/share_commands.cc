// Commands on the share as a whole. Builds may run meanwhile.
#include <iostream>

#include "base/log.h"
#include "base/units.h"
#include "tools/admin/commands.h"
#include "tools/control/volumes.h"

namespace ahead::tools {
namespace {

// Returns how many problems it has printed.
Result<uint64_t> check_volume(const Arguments& arguments, const VolumeEntry& volume, bool is_only) {
  const auto link = reach_as_administrator(arguments, volume.id);
  AHEAD_TRY(link);
  uint64_t inodes = 0, bytes = 0, problems = 0;
  AHEAD_TRY((*link)->ask(CheckShare{}, [&](const Reply& reply, bool restart) {
    if (restart) inodes = bytes = problems = 0;
    const Findings findings = reply.findings.value_or(Findings{});
    inodes += findings.inodes;
    bytes += findings.content_bytes;
    problems += findings.problems.size();
    for (const std::string& problem : findings.problems) std::cout << problem << '\n';
    return Status();
  }));
  std::cout << "Checked " << inodes << " inodes and " << format_size(bytes) << " of content"
            << (is_only ? "" : " in /" + volume.path) << ".\n";
  return problems;
}

Status fsck(const Arguments& arguments) {
  const auto link = reach_as_administrator(arguments);
  AHEAD_TRY(link);
  auto volumes =
      arguments.has("PATH") ? std::vector<VolumeEntry>() : all_volumes(arguments, **link);
  AHEAD_TRY(volumes);
  bool is_only = volumes->size() == 1;
  if (arguments.has("PATH")) {
    const auto table = read_volume_table(arguments, **link);
    AHEAD_TRY(table);
    is_only = std::ranges::count_if(table->volumes, &VolumeEntry::is_attached) == 1;
    const auto chosen = volume_at(arguments, **link, arguments.text("PATH"));
    AHEAD_TRY(chosen);
    *volumes = {*chosen};
  }
  uint64_t problems = 0;
  for (const VolumeEntry& volume : *volumes) {
    const auto found = check_volume(arguments, volume, is_only);
    AHEAD_TRY(found);
    problems += *found;
  }
  if (problems > 0) return Error{EIO, concat("problems found: ", problems)};
  return {};
}

}  // namespace

std::vector<Command> share_commands() {
  return {{"fsck",
           "Check the namespace, and all content against its hashes",
           {{"DIR", "The folder that `ahead cluster init` made"},
            {"[PATH]", "The root of the one volume to check; by default, all"},
            {"--patience TIME", "How long to wait for an answer", "10m"}},
           fsck}};
}

}  // namespace ahead::tools

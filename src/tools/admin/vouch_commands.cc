// `ahead cluster vouch`. See docs/operate/recovery.md.
#include <iostream>

#include "base/log.h"
#include "tools/admin/commands.h"
#include "tools/control/survey.h"

namespace ahead::tools {
namespace {

// False if the group has no use for the operator's word.
bool say_what_is_risked(GroupId group, const Survey& survey) {
  std::string asking, silent;
  for (const Member& member : survey.membership().members) {
    const Report* const report = survey.find(member.id);
    if (report && !report->asks_to_be_vouched_for) continue;
    std::string& list = report ? asking : silent;
    list += concat(list.empty() ? "" : " and ", member.id);
  }
  if (asking.empty()) return false;
  std::cout
      << "Group " << group << ": server " << asking << " would start without "
      << (silent.empty() ? "the others" : "server " + silent)
      << ", which alone could tell whether a disk has gone back in time. If one of those disks "
         "has been restored or rolled back to a snapshot, or has lost writes that it had "
         "synced, then saved writes may be lost for good. A power cut alone does none of that."
      << std::endl;
  return true;
}

Status vouch(const Arguments& arguments) {
  const auto patience = arguments.duration("--patience");
  AHEAD_TRY(patience);
  auto groups = Survey::groups_in(arguments.text("DIR"));
  AHEAD_TRY(groups);
  if (arguments.has("--group")) {
    const auto chosen = arguments.number("--group", kFirstGroup, UINT32_MAX);
    AHEAD_TRY(chosen);
    std::erase_if(*groups, [&](const auto& group) { return group.first != *chosen; });
  }
  if (groups->empty())
    return Error{ENOENT, arguments.text("DIR") + " has no server of such a group"};
  std::map<GroupId, Survey> waiting;
  for (const auto& [group, ids] : *groups) {
    auto survey = Survey::take(arguments.text("DIR"), group);
    if (survey && say_what_is_risked(group, *survey)) waiting.emplace(group, std::move(*survey));
    // A single server has no peer port.
    if (!survey && survey.error().code != ENOENT)
      std::cerr << "Group " << group << ": " << survey.error().message << std::endl;
  }
  if (waiting.empty()) {
    return Error{EINVAL,
                 "no server that answers is waiting for that, so nothing was changed: see `ahead "
                 "cluster status`"};
  }
  if (!arguments.has("--disks-are-current")) {
    return Error{
        EINVAL,
        "nothing was changed. If you know that those disks are current, add --disks-are-current"};
  }
  Status outcome;
  for (auto& [group, survey] : waiting) {
    if (const Status started = survey.vouch(*patience)) {
      std::cout << "Group " << group << " is serving." << std::endl;
    } else {
      outcome = Error{started.error().code, concat("group ", group, ": ", started.error().message)};
    }
  }
  return outcome;
}

}  // namespace

std::vector<Command> vouch_commands() {
  return {
      {"cluster vouch",
       "After a power cut, start the servers that wait for one which stays dead",
       {{"DIR", "The folder that init made, or one server's"},
        // Off, since a wrong word can lose saved writes. Give it once you have read which disks
        // are meant. There is no gain to measure. See journal/cluster-old-disks.md.
        {"--disks-are-current",
         "No disk has been restored or rolled back; without this, only say what would be risked"},
        {"--group G", "Only this group"},
        {"--patience TIME", "How long to wait for a sequencer", "60s"}},
       vouch}};
}

}  // namespace ahead::tools

// `ahead volume reserve`. See docs/operate/quotas.md.
#include <iostream>

#include "base/log.h"
#include "base/units.h"
#include "tools/admin/commands.h"
#include "tools/control/volumes.h"

namespace ahead::tools {
namespace {

constexpr FormatVersion kReservationsVersion = 13;

// What the volume could grow to now, which counts the others' reservations and its own quota.
Result<uint64_t> most_for(const Arguments& arguments, const VolumeEntry& volume) {
  const auto link = reach_as_administrator(arguments, volume.id);
  AHEAD_TRY(link);
  const auto reply = (*link)->ask(FetchSpace{});
  AHEAD_TRY(reply);
  const auto survey = VolumeSurvey::take(arguments, false);
  AHEAD_TRY(survey);
  // An earlier release would drop it from the table, and say nothing.
  if (survey->oldest_release < kReservationsVersion)
    return Error{EPROTONOSUPPORT, "upgrade every server first"};
  if (!survey->table.find(volume.id) || !reply->space)
    return Error{EAGAIN, "its servers have yet to hear of it: try again"};
  const VolumeStatus& status = survey->rows[static_cast<size_t>(volume.id)].status;
  return reply->space->free_bytes + std::max(status.content_bytes, status.used_bytes);
}

Status reserve(const Arguments& arguments) {
  const auto size = arguments.size("SIZE");
  AHEAD_TRY(size);
  const auto turn = await_turn(arguments);
  AHEAD_TRY(turn);
  const auto root = reach_as_administrator(arguments);
  AHEAD_TRY(root);
  const auto volume = volume_at(arguments, **root, arguments.text("PATH"));
  AHEAD_TRY(volume);
  if (*size > volume->reserved_bytes) {
    const auto most = most_for(arguments, *volume);
    AHEAD_TRY(most);
    if (*size > *most) {
      return Error{ENOSPC, concat("/", volume->path, " can have at most ", format_size(*most),
                                  ", by its group's disks, the other reservations and its quota")};
    }
  }
  const auto changed = change_volume_table(arguments, **root, [&](VolumeTable& table) -> Status {
    if (table.version == 0) return Error{EINVAL, "the share has no other volume to keep room from"};
    table.volumes.at(static_cast<size_t>(volume->id)).reserved_bytes = *size;
    return {};
  });
  if (!changed && changed.error().code == EPROTONOSUPPORT)
    return Error{EPROTONOSUPPORT, "upgrade every server first"};
  AHEAD_TRY(changed);
  offer_table(arguments, **root, volume->id);
  std::cout << "/" << volume->path << " has " << (*size == 0 ? "no room" : format_size(*size))
            << " reserved.\n";
  return {};
}

}  // namespace

std::vector<Command> reserve_commands() {
  return {{"volume reserve",
           "Keep room on its group's disks for a volume, which the other volumes cannot fill",
           {{"DIR", "The folder that `ahead cluster init` made"},
            {"PATH", "The volume's root, relative to the share's; / for the first"},
            {"SIZE", "With what it holds already, such as 500GiB; 0 for none"},
            {"--patience TIME", "How long to wait for an answer", "60s"}},
           reserve}};
}

}  // namespace ahead::tools

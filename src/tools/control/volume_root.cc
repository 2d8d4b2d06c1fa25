#include "tools/control/volume_root.h"

#include <grp.h>
#include <unistd.h>

#include <charconv>

#include "base/clock.h"
#include "base/log.h"
#include "wire/trust/identity.h"

namespace ahead::tools {
namespace {

Result<Identity> parse_owner(const std::string& text) {
  const size_t colon = text.find(':');
  if (colon == std::string::npos) return Error{EINVAL, "--owner must be USER:GROUP"};
  std::string user = text.substr(0, colon), group = text.substr(colon + 1);
  const auto is_name = [](const std::string& word) {
    return word.find_first_not_of("0123456789:") != std::string::npos;
  };
  if (is_name(user)) {
    const auto known = look_up_identity(user);
    AHEAD_TRY(known);
    user = concat(known->uid);
  }
  if (is_name(group)) {
    const struct group* const known = ::getgrnam(group.c_str());
    if (!known) return Error{ENOENT, "this machine knows no group " + group};
    group = concat(known->gr_gid);
  }
  return parse_identity(user + ":" + group);
}

}  // namespace

Result<Inode> new_root(const Arguments& arguments) {
  const bool is_lab = ::access((arguments.text("DIR") + "/lab.toml").c_str(), F_OK) == 0;
  const std::string text = arguments.has("--mode") ? arguments.text("--mode")
                           : is_lab                ? "777"
                                                   : "755";
  uint32_t mode = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), mode, 8);
  if (error != std::errc() || *end || mode > 07777) {
    return Error{EINVAL, "--mode must be octal, such as 2770"};
  }
  const auto owner = arguments.has("--owner") ? parse_owner(arguments.text("--owner"))
                     : is_lab                 ? own_identity()
                                              : Result(Identity{});
  AHEAD_TRY(owner);
  const Time now = wall_time().count();
  return Inode{.mode = S_IFDIR | mode,
               .uid = owner->uid,
               .gid = owner->gid,
               .links = 2,
               .atime = now,
               .mtime = now,
               .ctime = now};
}

Status check_nothing_opens(const Arguments& arguments, const Inode& replaced) {
  constexpr uint32_t kOpenToAll = S_IRGRP | S_IXGRP | S_IROTH | S_IXOTH;
  const bool is_open = (replaced.mode & kOpenToAll) == kOpenToAll && !replaced.has_list() &&
                       !replaced.has_list(ListKind::defaults);
  if (!replaced.is_folder() || is_open || arguments.has("--mode")) return {};
  return Error{EEXIST, arguments.text("PATH") +
                           " has a narrow mode or an access list, which the volume would not keep: "
                           "give --mode and --owner, or remove the folder"};
}

Result<std::unique_ptr<client::DirectLink>> reach_within_seconds(const Arguments& arguments,
                                                                 VolumeId volume) {
  return reach_as_administrator(arguments, volume, std::chrono::seconds(5));
}

bool had_a_name(const VolumeEntry& volume) {
  return volume.id != VolumeId::root && volume.is_attached && !volume.is_changing_name;
}

bool is_root_lost(const Arguments& arguments, client::DirectLink& root, const VolumeTable& table) {
  const Inode& top = root.welcome().root;
  if (top.version != 0 || top.size != 0) return false;
  bool has_named_volume = false;
  for (const VolumeEntry& volume : table.volumes) {
    if (!had_a_name(volume)) continue;
    has_named_volume = true;
    // If it has the same share's id, the root has only gone back to before its first change.
    const auto link = reach_within_seconds(arguments, volume.id);
    if (!link) break;
    if ((*link)->welcome().root.is_folder())
      return (*link)->welcome().cluster != root.welcome().cluster;
  }
  return has_named_volume;
}

void note_lost_root(const Arguments& arguments, VolumeSurvey& survey) {
  VolumeSurvey::Row& row = survey.rows.front();
  if (row.state != "served" || row.status.inodes > 1) return;
  const auto root = reach_within_seconds(arguments, VolumeId::root);
  if (root && is_root_lost(arguments, **root, survey.table)) row.state = kVolumeIsLost;
}

}  // namespace ahead::tools

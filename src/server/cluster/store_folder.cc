#include "server/cluster/store_folder.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <optional>
#include <tuple>

#include "base/clock.h"
#include "base/durable.h"
#include "base/log.h"

namespace ahead::server::cluster {
namespace {

std::optional<std::tuple<uint64_t, uint32_t, uint32_t>> mount_of(const std::string& path) {
  struct statx facts {};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_MNT_ID, &facts) != 0) return std::nullopt;
  return std::tuple(uint64_t{facts.stx_mnt_id}, facts.stx_dev_major, facts.stx_dev_minor);
}

// A mount point cannot be renamed, so its files move. Without the file CURRENT they do not open,
// and all are in their new place before any leaves the old one.
Status move_store(const std::string& from, const std::string& to) {
  if (!from.starts_with(to + "/") && !to.starts_with(from + "/")) return rename_path(from, to);
  auto names = list_folder(from);
  AHEAD_TRY(names);
  std::erase_if(*names, [&](const std::string& name) {
    std::error_code why;  // link() then fails too
    return std::filesystem::is_directory(from + "/" + name, why);
  });
  std::ranges::partition(*names, [](const std::string& name) { return name != "CURRENT"; });
  AHEAD_TRY(make_folder(to));
  for (const std::string& name : *names) {
    if (name == "CURRENT") AHEAD_TRY(sync_path(to));
    if (::link((from + "/" + name).c_str(), (to + "/" + name).c_str()) != 0)
      return system_error(to + "/" + name);
  }
  AHEAD_TRY(sync_path(to));
  AHEAD_TRY(remove_tree(from + "/CURRENT"));
  for (const std::string& name : *names) {
    if (::unlink((from + "/" + name).c_str()) != 0 && errno != ENOENT)
      return system_error(from + "/" + name);
  }
  return sync_path(from);
}

}  // namespace

std::string place_near_store(const std::string& folder, const std::string& wanted,
                             const std::string& name) {
  const auto outer = mount_of(std::filesystem::path(folder).parent_path()), own = mount_of(folder);
  return ((!own || own == outer) && mount_of(wanted) == outer ? wanted : folder) + "/" + name;
}

Status supersede_store(const std::string& folder, const std::string& scratch,
                       const std::string& replacement) {
  AHEAD_TRY(remove_tree(scratch));
  const Status moved = move_store(folder, scratch);
  if (!moved && moved.error().code != ENOENT) return moved;
  if (!replacement.empty()) AHEAD_TRY(move_store(replacement, folder));
  return remove_tree(scratch);
}

Result<std::string> set_store_aside(const std::string& folder) {
  const std::string aside =
      place_near_store(folder, std::filesystem::path(folder).parent_path(),
                       concat("store.set-aside-", wall_time() / std::chrono::milliseconds(1)));
  AHEAD_TRY(move_store(folder, aside));
  return aside;
}

}  // namespace ahead::server::cluster

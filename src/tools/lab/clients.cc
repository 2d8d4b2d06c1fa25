#include "tools/lab/clients.h"

#include <sys/stat.h>

#include <algorithm>
#include <memory>

#include "base/durable.h"
#include "base/log.h"
#include "base/program.h"
#include "tools/control/standby.h"
#include "wire/local/mount_table.h"
#include "wire/local/temp_folder.h"
#include "wire/protocol/local.h"
#include "wire/trust/register.h"

namespace ahead::tools::lab {
namespace {

bool is_mounted(const std::string& path) {
  return std::ranges::any_of(
      std::array<std::string_view, 2>{kMountType, kGatewayMountType}, [&](auto type) {
        const auto mounts = list_mounts_of_type(type);
        return mounts && std::ranges::any_of(*mounts, [&](const MountEntry& mount) {
                 return mount.point == path && mount.root == "/";
               });
      });
}

Status unmount(const std::string& path) {
  while (is_mounted(path)) {
    if (const Status detached = detach_mount(path); !detached && is_mounted(path)) return detached;
  }
  return {};
}

Status check_new_name(const Lab& lab, const std::string& name) {
  auto plain = [](unsigned char c) { return std::isalnum(c) || c == '-' || c == '_'; };
  if (name.empty() || !std::ranges::all_of(name, plain)) {
    return Error{EINVAL, "a client's name has only letters, digits, - and _"};
  }
  if (::access(lab.path(name).c_str(), F_OK) == 0) return Error{EEXIST, lab.path(name) + " exists"};
  return {};
}

Status save_environment(const std::string& folder, std::chrono::seconds skew) {
  // A daemon that is started again keeps the setting, whatever the environment is by then.
  const char* const leases = std::getenv("AHEAD_LEASES");
  std::string lines = concat("AHEAD_LEASES=", leases ? leases : "", "\n");
  if (skew.count() != 0) {
    lines += concat("LD_PRELOAD=", sibling_program("ahead-skewed-clock.so"),
                    "\nAHEAD_SKEW=", skew.count(), "\n");
  }
  return replace_file(folder + "/environment", lines);
}

Status start(const Lab& lab, const std::string& name) {
  const Part part = lab.client(name);
  if (part.is_running()) return {};
  const auto link = change_link(lab, {.name = name});
  AHEAD_TRY(link);
  const std::string folder = lab.path(name), mount = folder + "/mnt";
  // A dead mount stays until the daemon replaces it. The daemon answers this by itself, and a
  // gateway's with EPERM.
  const auto is_alive = [&, had_mount = is_mounted(mount)] {
    struct stat status;
    return !had_mount || ::stat(concat(mount, "/", kByInodeFolder).c_str(), &status) == 0 ||
           errno == EPERM;
  };

  AHEAD_TRY(part.start({"ahead-client", "--config", folder + "/client.toml"}));
  const auto patience = std::chrono::seconds(40) + 6 * std::chrono::nanoseconds(link->round_trip);
  // The mount answers a moment before the daemon is ready, for which systemd waits too.
  return part.await("connect and mount", patience, [&] {
    return is_mounted(mount) && is_alive() &&
           part.log_since_start().find(" mounted at ") != std::string::npos;
  });
}

}  // namespace

Status add_client(const Lab& lab, const NewClient& client) {
  const std::string &name = client.link.name, folder = lab.path(name);
  AHEAD_TRY(check_new_name(lab, name));
  const auto link = change_link(lab, client.link);
  AHEAD_TRY(link);
  const auto credentials =
      issue_and_register(lab.path("authority"), name, client.grant, std::chrono::days(365));
  AHEAD_TRY(credentials);
  AHEAD_TRY(credentials->save(folder + "/credentials"));
  AHEAD_TRY(make_folder(folder + "/mnt"));
  // Every user of the machine must be able to reach a shared host's mount and socket.
  for (const std::string& above : {lab.path(""), folder}) {
    if (client.grant.host && ::chmod(above.c_str(), 0711) < 0) return system_error(above);
  }
  AHEAD_TRY(save_environment(folder, client.skew));

  std::vector<std::string> lines = {
      "servers = " + toml_list(link->entrances),
      "discover_servers = false",
      "clock_keeps_running = true",  // if it stops, the servers' does too
      "credentials = 'credentials'",
      "folder = 'state'",
      "mount = 'mnt'",
  };
  lines.insert(lines.end(), client.settings.begin(), client.settings.end());
  AHEAD_TRY(write_toml(folder + "/client.toml", lines));
  return start(lab, name);
}

Status act_on_client(const Lab& lab, const std::string& name, const std::string& action) {
  AHEAD_TRY(check_client_exists(lab, name));
  return action == "start" ? start(lab, name) : lab.client(name).act(action);
}

Status check_client_exists(const Lab& lab, const std::string& name) {
  if (std::ranges::count(lab.clients(), name) > 0) return {};
  return Error{ENOENT, "the lab has no client named " + name};
}

Status kill_clients(const Lab& lab) {
  Status outcome;
  for (const std::string& name : lab.clients()) {
    lab.client(name).kill();
    ::unlink(lab.path(name + "/state/" + kSocketName).c_str());  // or its jobs would wait for it
    std::ignore = detach_mount(lab.path(name + "/state/" + kGateName));  // it may be gone already
    if (Status unmounted = unmount(lab.path(name + "/mnt")); !unmounted) outcome = unmounted;
  }
  return outcome;
}

}  // namespace ahead::tools::lab

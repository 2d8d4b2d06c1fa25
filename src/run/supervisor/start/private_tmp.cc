#include "run/supervisor/start/private_tmp.h"

#include <filesystem>
#include <set>

#include "run/state/job.h"
#include "run/supervisor/start/region.h"

namespace ahead::run {
namespace {

// Empty unless the text has a path below /tmp, as "FILE:/tmp/krb5cc_1000" and "/tmp/tmux-0/a,1" do.
std::string name_in_tmp(const std::string& text) {
  const std::string tmp = "/tmp/";
  const size_t at = text.find(tmp);
  if (at == text.npos || (at > 0 && text[at - 1] != ':' && text[at - 1] != '=')) return {};
  const size_t start = at + tmp.size();
  return text.substr(start, text.find_first_of(at > 0 ? "/," : "/", start) - start);
}

}  // namespace

Status make_tmp_private(const TempPlace& place, const JobOptions& options,
                        const JobClient& client) {
  const std::string folder = place.shown() + TempPlace::kFolder;
  struct stat status;
  if (::stat((place.hidden() + TempPlace::kFolder).c_str(), &status) < 0 &&
      ::stat(folder.c_str(), &status) < 0)
    return system_error("cannot make a private /tmp in " + place.path);

  std::error_code ignored;
  std::vector<std::string> needed = options.private_folders;
  needed.insert(needed.end(),
                {place.path, place.path + kStagingSuffix, client.mount.point,
                 client.mount.client_folder, client.welcome.segments_folder, options.command[0],
                 std::filesystem::current_path(ignored), "/tmp/.X11-unix", "/tmp/.ICE-unix"});
  for (const MountEntry& alias : client.aliases) needed.push_back(alias.point);
  for (const char* variable : {"SSH_AUTH_SOCK", "KRB5CCNAME", "XAUTHORITY", "TMUX", "HOME",
                               "DBUS_SESSION_BUS_ADDRESS", "XDG_RUNTIME_DIR"})
    needed.emplace_back(std::getenv(variable) ?: "");
  std::set<std::string> names;
  for (const std::string& text : needed) names.insert(name_in_tmp(text));

  Settings& settings = job().settings;
  for (const std::string& name : names) {
    if (!settings.public_tmp_names.append(name + "/"))
      return Error{E2BIG, "too many folders in /tmp for --private-tmp"};
  }
  settings.private_tmp.assign(folder);
  settings.private_tmp_id = FileId::of(status);
  settings.has_private_tmp = true;
  ::setenv("TMPDIR", "/tmp", 1);
  ::setenv("AHEAD_TMP", folder.c_str(), 1);
  return {};
}

}  // namespace ahead::run

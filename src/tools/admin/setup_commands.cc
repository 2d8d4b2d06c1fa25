// `ahead setup`: puts a folder that the administrator has made in its place on this machine.
#include <pwd.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <iostream>
#include <regex>

#include "base/durable.h"
#include "base/fd.h"
#include "base/log.h"
#include "base/program.h"
#include "client/daemon/config.h"
#include "server/cluster/peers/config.h"
#include "tools/admin/commands.h"
#include "wire/trust/credentials.h"

namespace ahead::tools {
namespace {

// As the package's services and scripts have them.
constexpr char kServersAccount[] = "aheadfs", kServersPlace[] = "/var/lib/aheadfs";

bool exists(const std::string& path) { return ::access(path.c_str(), F_OK) == 0; }

std::string found_file_in(const std::string& folder) {
  return concat(folder, "/data/", server::cluster::kFoundFile);
}

Status check_has_no_data(const std::string& folder) {
  const auto names = list_folder(folder + "/data");
  if (!names) return names.error().code == ENOENT ? Status() : names.error();
  for (const std::string& name : *names) {
    if (name != server::cluster::kFoundFile && name != "lost+found" && !name.ends_with(".new"))
      return Error{EEXIST, folder + "/data has been used by a server, so nothing was changed"};
  }
  return {};
}

constexpr char kClockOption[] = "--clock-keeps-running";

// It comes first in client.toml, before any table.
std::string line_about_clock(bool keeps_running) {
  return concat("clock_keeps_running = ", keeps_running ? "true" : "false", "\n");
}

std::optional<bool> yes_or_no(const std::string& text) {
  std::smatch word;
  if (!std::regex_match(text, word, std::regex(R"(\s*(?:(y|yes)|n|no)\s*)", std::regex::icase)))
    return std::nullopt;
  return word[1].matched;
}

// Nothing if nobody is there to answer. That leaves the safe default.
std::optional<bool> ask_about_clock() {
  std::cerr
      << R"(This is a virtual machine. If its clock can stand still, as when it is paused, saved or migrated,
a read lease could outlast its term, and programs would read stale files. So it takes no leases
unless you say that its clock keeps running. Over 60 ms, leases make `ls -l` of 100 cached files
on the mount take 0.1 s and not 13. Jobs gain less, since they do not wait for the answers.
)";
  for (std::string line; ::isatty(STDIN_FILENO);) {
    std::cerr << "Is it never paused, or does its hypervisor move the clock on afterwards? [y/N] ";
    if (!std::getline(std::cin, line)) break;
    if (const auto answer = yes_or_no(line.empty() ? "no" : line)) return answer;
  }
  std::cerr << "If it does, put `clock_keeps_running = true` in client.toml.\n";
  return std::nullopt;
}

// All that `ahead cluster init`, `user add` or `host add` writes for one machine.
struct Kit {
  static Result<Kit> read(const std::string& folder) {
    if (exists(folder + "/authority"))
      return Error{EINVAL, folder + " is the whole cluster's folder: name a server's, inside it"};
    Kit kit{.founds = exists(found_file_in(folder))};
    AHEAD_TRY(assign(kit.credentials, Credentials::load(folder + "/credentials")));
    if (exists(folder + "/credentials/follower"))
      AHEAD_TRY(
          assign(kit.follower.emplace(), Credentials::load(folder + "/credentials/follower")));
    AHEAD_TRY(assign(kit.holder, kit.credentials.holder()));
    AHEAD_TRY(assign(kit.settings, read_file(kit.settings_in(folder))));
    AHEAD_TRY(check_has_no_data(folder));
    return kit;
  }

  std::string settings_in(const std::string& folder) const {
    return folder + (holder.is_server() ? "/server.toml" : "/client.toml");
  }

  // The settings come last, and so show that an earlier run has finished.
  Status put_in(const std::string& place) const {
    const Error is_anothers{EEXIST,
                            place + " is set up with other credentials, and was left as it is"};
    const auto present = Credentials::load(place + "/credentials");
    const bool has_ours = present && present->certificate == credentials.certificate;
    // A server of the old site keeps its data: see server/volumes/standby/former_site.h.
    const bool returns = follower && exists(place + "/data/superseded");
    if (returns && !has_ours) {
      if (exists(settings_in(place)))
        AHEAD_TRY(rename_path(settings_in(place), settings_in(place) + ".former"));
      AHEAD_TRY(remove_tree(place + "/credentials"));
    }
    if (exists(settings_in(place))) {
      if (!has_ours) return is_anothers;
      const auto in_force = read_file(settings_in(place));
      AHEAD_TRY(in_force);
      const auto matches = [&](bool answer) {
        return clock_keeps_running.value_or(answer) == answer &&
               *in_force == line_about_clock(answer) + settings;
      };
      if (matches(true) || matches(false) || (*in_force == settings && !clock_keeps_running))
        return {};
      return Error{EEXIST, settings_in(place) +
                               " has other settings, and was left as it is: edit that file"};
    }
    const auto key = read_file(concat(place, "/credentials/", Credentials::kKeyFile));
    if (!key && key.error().code != ENOENT) return key.error();
    if (key && *key != credentials.key && !has_ours) return is_anothers;
    if (!returns) AHEAD_TRY(check_has_no_data(place));
    AHEAD_TRY(make_folder(place));
    AHEAD_TRY(credentials.save(place + "/credentials"));
    if (follower) AHEAD_TRY(follower->save(place + "/credentials/follower"));
    if (holder.is_server()) AHEAD_TRY(make_folder(place + "/data"));
    if (founds) AHEAD_TRY(replace_file(found_file_in(place), ""));
    std::optional<bool> answer = clock_keeps_running;
    if (!answer && leaves_clock_open() && client::may_be_virtual_machine())
      answer = ask_about_clock();
    return replace_file(settings_in(place), (answer ? line_about_clock(*answer) : "") + settings);
  }

  bool leaves_clock_open() const {
    static const std::regex line(R"((^|\n)\s*"?clock_keeps_running)");
    return !holder.is_server() && !std::regex_search(settings, line);
  }

  Credentials credentials;
  Principal holder;
  std::string settings;
  bool founds = false;
  std::optional<bool> clock_keeps_running;  // as the command line says
  std::optional<Credentials> follower;      // of a standby's server
};

Status run_program(std::vector<std::string> words) {
  const std::vector<char*> argv = pointers_to(words);
  pid_t child = 0;
  int status = -1;
  if (::posix_spawnp(&child, argv[0], nullptr, nullptr, argv.data(), environ) == 0)
    ::waitpid(child, &status, 0);
  if (status == 0) return {};
  std::string line;
  for (const std::string& word : words) line += line.empty() ? word : " " + word;
  return Error{EIO, "`" + line + "` failed"};
}

Status start_service(const Kit& kit, const std::string& place, std::vector<std::string> command) {
  if (const Status started = run_program(std::move(command)); !started) {
    return Error{
        EIO, concat(place, " is ready, but ", started.error().message,
                    ". Without systemd, run `ahead ", kit.holder.is_server() ? "server" : "client",
                    " --config ", kit.settings_in(place), "` as its owner")};
  }
  std::cout << kit.holder.name << " is set up in " << place << ", and its service has started.\n";
  return {};
}

Status set_up_server(const Kit& kit) {
  const passwd* const account = ::getpwnam(kServersAccount);
  if (!account)
    return Error{ENOENT, concat("there is no user ", kServersAccount, ": install the package")};
  AHEAD_TRY(make_folder(kServersPlace));
  // A disk that has just been mounted there is root's.
  if (::chown(kServersPlace, account->pw_uid, account->pw_gid) != 0 ||
      ::setegid(account->pw_gid) != 0 || ::seteuid(account->pw_uid) != 0)
    return system_error(kServersPlace);
  AHEAD_TRY(kit.put_in(kServersPlace));
  if (::seteuid(0) != 0 || ::setegid(::getgid()) != 0) return system_error("becoming root again");
  return start_service(kit, kServersPlace, {"systemctl", "enable", "--now", "ahead-server"});
}

// Its service cannot start until somebody has said whom it is to serve.
Status set_up_gateway(const Kit& kit) {
  const std::string place = "/etc/aheadfs/gateway";
  AHEAD_TRY(kit.put_in(place));
  std::cout << kit.holder.name << " is set up in " << place << ". Put MACHINES=\"...\" in " << place
            << "/machines, and run `systemctl enable --now ahead-gateway`.\n";
  return {};
}

Status set_up_host(const Kit& kit) {
  if (kit.holder.host->is_gateway) return set_up_gateway(kit);
  const std::string place = "/etc/aheadfs/host";
  AHEAD_TRY(kit.put_in(place));
  return start_service(kit, place, {"systemctl", "enable", "--now", "ahead-host"});
}

Status set_up_user(const Kit& kit) {
  if (kit.holder.backs_up)
    return Error{EINVAL, "a backup's credentials need no setting up: give them to `ahead backup`"};
  if (::geteuid() == 0 && !kit.holder.user.is_root())
    return Error{EPERM, "this folder is " + kit.holder.name + "'s: run this as that user"};
  const char* const home = std::getenv("HOME");
  if (!home || *home != '/') return Error{EINVAL, "$HOME is not set"};
  const std::string place = concat(home, "/.config/ahead");
  AHEAD_TRY(kit.put_in(place));
  if (const Status lingers = run_program({"loginctl", "enable-linger"}); !lingers)
    std::cerr << lingers.error().message << ", so your mount and jobs end when you log out.\n";
  return start_service(kit, place, {"systemctl", "--user", "enable", "--now", "ahead-client"});
}

Status set_up(const Arguments& arguments) {
  Result<Kit> kit = Kit::read(arguments.text("FOLDER"));
  AHEAD_TRY(kit);
  if (arguments.has(kClockOption)) {
    kit->clock_keeps_running = yes_or_no(arguments.text(kClockOption));
    if (!kit->clock_keeps_running) return Error{EINVAL, concat(kClockOption, " must be yes or no")};
    if (!kit->leaves_clock_open())
      return Error{EINVAL, concat(kClockOption, " is for a client whose client.toml does not say")};
  }
  if (!kit->holder.is_server() && !kit->holder.host) return set_up_user(*kit);
  if (::geteuid() != 0) return Error{EPERM, "only root can set up a server or a shared host"};
  return kit->holder.is_server() ? set_up_server(*kit) : set_up_host(*kit);
}

}  // namespace

std::vector<Command> setup_commands() {
  return {{"setup",
           "Copy a server's, a shared host's or your own folder into place, and start its service",
           {{"FOLDER", "As `ahead cluster init`, `cluster add`, `host add` or `user add` made it"},
            {concat(kClockOption, " yes|no"),
             "Whether this client's clock never stands still, so that it may take read leases. "
             "A virtual machine's user is asked otherwise"}},
           set_up}};
}

}  // namespace ahead::tools

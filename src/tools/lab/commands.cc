#include "tools/lab/commands.h"

#include <algorithm>
#include <filesystem>
#include <iostream>

#include "base/units.h"
#include "tools/lab/clients.h"
#include "tools/lab/load/command.h"
#include "tools/lab/servers.h"
#include "tools/lab/sites.h"
#include "wire/trust/identity.h"

namespace ahead::tools::lab {
namespace {

constexpr uint64_t kMostMbit = 1'000'000;

Status down(const Lab& lab, const Arguments&) {
  Status outcome = kill_clients(lab);
  kill_servers(lab);
  lab.link_emulator().kill();
  return outcome;
}

Status populate(const Lab& lab, const Arguments& arguments) {
  const Authority authority = Authority::create();
  AHEAD_TRY(authority.save(lab.path("authority")));
  AHEAD_TRY(create_servers(lab, authority, arguments.list("--set")));
  if (lab.peers_relayed) {
    const auto round_trip = *arguments.duration("--peer-rtt");
    for (int a = 1; a <= lab.servers; a++) {
      for (int b = 1; b <= lab.servers; b++) {
        if (a != b) AHEAD_TRY(change_link(lab, {peer_link(a, b), "", round_trip.count()}));
      }
    }
  }
  AHEAD_TRY(act_on_servers(lab, *choose_servers(lab, "all"), "start"));
  AHEAD_TRY(announce_groups(lab));
  if (!lab.has_second_site) return {};
  const Time round_trip = arguments.duration("--standby-rtt")->count();
  AHEAD_TRY(change_link(
      lab, {kLinkBetweenSites, "", round_trip, *arguments.number("--standby-mbit", 0, kMostMbit)}));
  return start_as_standby(lab, lab.second_site(), arguments.list("--set"));
}

Status up(const Arguments& arguments) {
  namespace stdfs = std::filesystem;
  const auto servers = arguments.number(
      "--servers", 1, arguments.has("--standby-rtt") ? kMaxServersWithStandby : kMaxServers);
  AHEAD_TRY(servers);
  const auto groups = arguments.number("--groups", 1, *servers);
  AHEAD_TRY(groups);
  if (*servers % *groups != 0) return Error{EINVAL, "--servers must be a multiple of --groups"};
  const auto owner = arguments.number("--owner", 0, INT32_MAX);
  AHEAD_TRY(owner);
  if (arguments.has("--peer-rtt")) AHEAD_TRY(arguments.duration("--peer-rtt"));
  if (arguments.has("--standby-rtt")) AHEAD_TRY(arguments.duration("--standby-rtt"));
  AHEAD_TRY(arguments.number("--standby-mbit", 0, kMostMbit));
  const std::string folder = arguments.text("DIR");
  std::error_code error;
  stdfs::create_directories(folder, error);
  if (error) return system_error(folder, error);
  if (!stdfs::is_empty(folder, error)) return Error{EEXIST, folder + " is not empty"};

  auto claim = claim_network();
  AHEAD_TRY(claim);
  const Lab lab{.folder = stdfs::canonical(folder),
                .network = claim->network,
                .servers = static_cast<int>(*servers),
                .groups = static_cast<int>(*groups),
                .peers_relayed = arguments.has("--peer-rtt"),
                .has_second_site = arguments.has("--standby-rtt")};
  AHEAD_TRY(lab.save());
  AHEAD_TRY(start_link_emulator(lab, std::move(*claim), static_cast<pid_t>(*owner)));
  Status outcome = populate(lab, arguments);
  if (!outcome) AHEAD_TRY(down(lab, arguments));
  return outcome;
}

Result<LinkChange> read_speed(const Arguments& arguments) {
  LinkChange change{.name = arguments.text("NAME")};
  if (arguments.has("--rtt")) {
    const auto round_trip = arguments.duration("--rtt");
    AHEAD_TRY(round_trip);
    change.round_trip = round_trip->count();
  }
  if (arguments.has("--mbit")) {
    const auto mbit = arguments.number("--mbit", 0, kMostMbit);
    AHEAD_TRY(mbit);
    change.mbit = *mbit;
  }
  return change;
}

Result<Grant> read_grant(const Arguments& arguments) {
  if (arguments.has("--user")) return Grant::parse(arguments.text("--user"));
  if (arguments.has("--shared")) return Grant{.host = HostPolicy{.has_local_users = true}};
  return Grant{own_identity()};
}

Result<std::chrono::seconds> read_skew(const std::string& text) {
  const bool behind = text.starts_with('-');
  const auto size = parse_duration(text.substr(behind));
  AHEAD_TRY(size);
  return duration_cast<std::chrono::seconds>(behind ? -*size : *size);
}

Status client(const Lab& lab, const Arguments& arguments) {
  auto link = read_speed(arguments);
  AHEAD_TRY(link);
  link->office = arguments.text("--office");
  const auto grant = read_grant(arguments);
  AHEAD_TRY(grant);
  if (grant->host && ::geteuid() != 0) return Error{EPERM, "a shared host's daemon needs root"};
  const auto skew = read_skew(arguments.text("--skew"));
  AHEAD_TRY(skew);
  return add_client(lab, {*link, *grant, *skew, arguments.list("--set")});
}

Status link(const Lab& lab, const Arguments& arguments) {
  auto change = read_speed(arguments);
  AHEAD_TRY(change);
  AHEAD_TRY(check_client_exists(lab, change->name));
  if (arguments.has("--heal")) change->cut_up = change->cut_down = false;
  if (arguments.has("--cut") || arguments.has("--cut-up")) change->cut_up = true;
  if (arguments.has("--cut") || arguments.has("--cut-down")) change->cut_down = true;
  const auto state = change_link(lab, *change);
  AHEAD_TRY(state);
  if (arguments.has("--bytes")) std::cout << state->bytes_up << ' ' << state->bytes_down << '\n';
  return {};
}

Status server(const Lab& named, const Arguments& arguments) {
  Lab lab;
  AHEAD_TRY(assign(lab, named.has_second_site ? serving_site_of(named) : named));
  const auto servers = choose_servers(lab, arguments.text("WHICH"));
  AHEAD_TRY(servers);
  if (arguments.text("ACTION") != "number") {
    return act_on_servers(lab, *servers, arguments.text("ACTION"));
  }
  for (const int number : *servers) std::cout << number << '\n';
  return {};
}

Status site(const Lab& lab, const Arguments& arguments) {
  return act_on_site(lab, arguments.text("SITE"), arguments.text("--servers"),
                     arguments.text("ACTION"), arguments.list("--set"));
}

Status daemon(const Lab& lab, const Arguments& arguments) {
  return act_on_client(lab, arguments.text("NAME"), arguments.text("ACTION"));
}

Status partition(const Lab& lab, const Arguments& arguments) {
  if (!lab.peers_relayed) return Error{EINVAL, "this needs a lab that was started with --peer-rtt"};
  auto side = choose_servers(lab, arguments.text("WHICH"));
  AHEAD_TRY(side);
  auto is_lost = [&](int from, int to) {
    const bool leaves = std::ranges::count(*side, from), enters = std::ranges::count(*side, to);
    return leaves != enters && !arguments.has(leaves ? "--deaf" : "--mute");
  };
  for (int a = 1; a <= lab.servers; a++) {
    for (int b = 1; b <= lab.servers; b++) {
      AHEAD_TRY(change_link(
          lab, {.name = peer_link(a, b), .cut_up = is_lost(a, b), .cut_down = is_lost(b, a)}));
    }
  }
  return {};
}

auto in_lab(Status (*command)(const Lab&, const Arguments&)) {
  return [command](const Arguments& arguments) -> Status {
    const auto lab = Lab::open(arguments.text("DIR"));
    AHEAD_TRY(lab);
    return command(*lab, arguments);
  };
}

}  // namespace

std::vector<Command> lab_commands() {
  const Parameter folder = {"DIR", "The lab's folder"}, name = {"NAME", "The client's name"};
  const Parameter which = {
      "WHICH",
      "all, leader (the sequencer), leader:PATH (a volume's), or numbers such as 2 or 1,3"};
  const Parameter setting = {"--set LINE...", "A further line for the TOML file; may be repeated"};
  return {
      {"up",
       "Create a lab and start its servers",
       {folder,
        {"--servers N", "How many", "3"},
        {"--groups N", "Deal them, in order, into this many groups", "1"},
        {"--peer-rtt TIME", "Emulate the links between servers too, so that they can be cut"},
        {"--standby-rtt TIME", "Start a standby site with the same groups too, that far away"},
        {"--standby-mbit N", "The bandwidth between the sites, each way; 0 for no limit", "0"},
        {"--owner PID", "Take the lab down when this process ends", "0"},
        setting},
       up},
      {"client",
       "Start a client with its own empty cache and link, mounted at DIR/NAME/mnt",
       {folder,
        name,
        {"--rtt TIME", "The link's round trip", "60ms"},
        {"--mbit N", "The link's bandwidth each way; 0 for no limit", "1000"},
        {"--office NAME", "Share that bandwidth with the other clients of this office"},
        {"--user IDS", "Who its certificate says it is, as UID:GID:GROUP:...; by default, you"},
        {"--shared", "One daemon and mount for every user of the machine; needs root"},
        {"--skew TIME", "Put its daemon's clock ahead, or behind as in --skew=-5m", "0"},
        setting},
       in_lab(client)},
      {"link",
       "Change a client's link; its connections stay up",
       {folder,
        name,
        {"--rtt TIME", "The round trip"},
        {"--mbit N", "The bandwidth each way; 0 for no limit"},
        {"--cut", "Silently stop all its traffic"},
        {"--cut-up", "Stop only what the client sends"},
        {"--cut-down", "Stop only what the servers send"},
        {"--heal", "Let traffic flow again"},
        {"--bytes", "Print how many bytes it has carried up, and down"}},
       in_lab(link)},
      {"server",
       "Act on every process of some servers",
       {folder,
        which,
        {"ACTION", "kill, stop (SIGTERM), pause, resume, wipe, start, or number (print it)"}},
       in_lab(server)},
      {"site",
       "Act on all servers of a site, or on the link between the two",
       {folder,
        {"SITE", "main or standby, as they were when the lab was made"},
        {"ACTION", "A server's; cut or heal; or follow, which makes it the other's standby"},
        {"--servers WHICH", "For a server's action: only these of the site", "all"},
        setting},
       in_lab(site)},
      {"daemon",
       "Act on a client's daemon",
       {folder,
        name,
        {"ACTION", "kill, stop (SIGTERM), pause, resume, or start (with its old cache)"}},
       in_lab(daemon)},
      {"partition",
       "Part some servers from the others, in place of any earlier partition; `all` heals",
       {folder,
        which,
        {"--mute", "Stop only what they send"},
        {"--deaf", "Stop only what is sent to them"}},
       in_lab(partition)},
      load_command(),
      {"down", "Stop and unmount everything, paused parts too", {folder}, in_lab(down)},
  };
}

}  // namespace ahead::tools::lab

// `ahead standby ...`. They work on the folder that `ahead cluster init` made.
#include <iomanip>
#include <iostream>
#include <nlohmann/json.hpp>
#include <set>

#include "base/durable.h"
#include "base/log.h"
#include "base/printable.h"
#include "base/units.h"
#include "server/cluster/peers/config.h"
#include "tools/admin/commands.h"
#include "tools/admin/scratch_volumes.h"
#include "tools/control/drill.h"
#include "tools/control/promotion.h"
#include "tools/control/survey.h"
#include "wire/protocol/by_inode.h"

namespace ahead::tools {
namespace {

using namespace std::chrono_literals;
using namespace server::cluster;

// `status` fails for a standby that is further behind.
constexpr auto kTooFarBehind = 60s;

std::string time_of_day(Time time) {
  const time_t seconds = time / kSecond;
  tm parts{};
  return concat(std::put_time(gmtime_r(&seconds, &parts), "%FT%TZ"));
}

Status write_folder(const NewStandbyGroup& group, size_t index) {
  const GroupEntry& entry = group.entry();
  const auto peers = peer_addresses_for(entry.servers);
  AHEAD_TRY(peers);
  const std::string folder = concat(group.site_folder(), "/server-", entry.numbers[index]);
  const Address address = *Address::parse(entry.servers[index]);
  AHEAD_TRY(make_folder(folder + "/data"));
  AHEAD_TRY(group.write_credentials(index, folder + "/credentials"));
  std::string text = concat("listen = '", listening(address).text(), "'\ndata = 'data'\n",
                            "credentials = 'credentials'\nroot_owner = 0\nroot_group = 0\n");
  for (const std::string& line : group.settings(index, group.main_servers(), *peers))
    text += line + "\n";
  AHEAD_TRY(replace_file(folder + "/server.toml", text));
  std::cout << "Copy " << folder << " to " << address.host << ".\n";
  return {};
}

constexpr char kSetItUp[] =
    "There, run `ahead setup` on it as root, or `ahead server --config server.toml` in it.\n";

Status add(const Arguments& arguments) {
  const auto turn = await_turn(arguments);
  AHEAD_TRY(turn);
  const auto peers = peer_addresses_for(arguments.list("HOST"));
  AHEAD_TRY(peers);
  const auto group = arguments.number("--group", kFirstGroup, UINT32_MAX);
  AHEAD_TRY(group);
  std::vector<std::string> servers;
  std::ranges::transform(*peers, std::back_inserter(servers), client_address_for);
  const auto added = NewStandbyGroup::enlist(arguments, *group, servers);
  AHEAD_TRY(added);
  for (size_t i = 0; i < servers.size(); i++) AHEAD_TRY(write_folder(*added, i));
  std::cout << kSetItUp << "They copy group " << *group
            << ". `ahead standby status` shows when they have it all.\n";
  return {};
}

Status replace(const Arguments& arguments) {
  const auto turn = await_turn(arguments);
  AHEAD_TRY(turn);
  const auto number = arguments.number("NUMBER", 1, UINT32_MAX);
  AHEAD_TRY(number);
  const auto peer = peer_addresses_for({arguments.text("HOST")});
  AHEAD_TRY(peer);
  const std::string address = client_address_for(peer->front());
  const auto group = NewStandbyGroup::replace(arguments, *number, address);
  AHEAD_TRY(group);
  const std::vector<std::string>& servers = group->entry().servers;
  AHEAD_TRY(write_folder(*group, std::ranges::find(servers, address) - servers.begin()));
  std::cout << kSetItUp << "Server " << *number
            << " follows no more. Stop it once `ahead standby status` has ceased to list it.\n";
  return {};
}

Status remove(const Arguments& arguments) {
  const auto turn = await_turn(arguments);
  AHEAD_TRY(turn);
  AHEAD_TRY(remove_standby(arguments));
  std::cout
      << "The share has no standby now, and those servers' credentials are revoked. Stop them.\n";
  return {};
}

std::string state_of(const Result<SiteStatus>& status) {
  if (!status) return "down";
  if (!status->is_standby) return "promoted";
  if (status->is_closed) return "frozen: run `ahead standby promote` again, or with --cancel";
  if (!status->trouble.empty()) return status->trouble;
  if (status->mirrors.empty() && !status->complete) return "waiting for its first cut";
  for (const MirrorStatus& mirror : status->mirrors) {
    if (!mirror.trouble.empty())
      return concat("volume ", uint32_t(mirror.id), ": ", mirror.trouble);
  }
  return "following";
}

std::string state_of_main(const SiteSurvey& main) {
  size_t answering = 0, closed = 0;
  for (const SiteSurvey::Server& server : main.servers) {
    answering += bool(server.status);
    closed += server.status && server.status->is_closed;
  }
  if (answering == 0) return "does not answer";
  if (closed > 0) return "is closed to users: run `ahead standby promote` again, or with --cancel";
  return concat("serves; ", answering, " of its ", main.servers.size(), " servers answer");
}

Status status(const Arguments& arguments) {
  const auto site = serving_site(arguments.text("DIR"));
  AHEAD_TRY(site);
  auto main = SiteSurvey::of(arguments, *site), standby = SiteSurvey::of(arguments, *site + 1);
  AHEAD_TRY(main);
  AHEAD_TRY(standby);
  main->ask(AskSite{.wants_cut = true}, 2s);
  standby->ask(AskSite{}, 2s);
  standby->forget_replaced();
  const std::optional<SiteCut> cut = standby->complete() ? standby->complete() : main->complete();
  const auto lag = std::max(wall_time() - std::chrono::nanoseconds(cut ? cut->taken_at : 0), 0ns);
  const GroupId silent = cut ? standby->silent_group(cut->standby) : 0;
  if (arguments.has("--json")) {
    nlohmann::ordered_json all = {{"site", *site}, {"main", state_of_main(*main)}};
    all["lag_seconds"] = cut ? nlohmann::ordered_json(lag / 1.0s) : nullptr;
    all["servers"] = nlohmann::ordered_json::array();
    for (const auto& [number, address, status] : standby->servers)
      all["servers"].push_back({{"number", number},
                                {"address", address},
                                {"state", state_of(status)},
                                {"drill", status ? status->drill : ""}});
    std::cout << all.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) << '\n';
  } else {
    std::cout << (*site == 0 ? "The main site" : concat("The promoted site (number ", *site, ")"))
              << ' ' << state_of_main(*main) << ".\n";
    for (const auto& [number, address, status] : standby->servers) {
      std::cout << "Standby server " << std::left << std::setw(4) << number << std::setw(24)
                << address << ' ' << state_of(status)
                << (status && !status->drill.empty() ? "; a drill at " + status->drill : "")
                << '\n';
    }
    if (standby->servers.empty()) std::cout << "There is no standby.\n";
    if (cut && !standby->servers.empty()) {
      std::cout << "The standby is " << format_duration(lag)
                << " behind: it has all that was saved before " << time_of_day(cut->taken_at)
                << ".\n";
    }
  }
  if (standby->servers.empty()) return {};
  if (!cut) return Error{EAGAIN, "the standby has no complete copy yet"};
  if (silent != 0)
    return Error{EHOSTDOWN, concat("most of the standby's group ", silent, " is down")};
  return lag < kTooFarBehind ? Status() : Error{ETIMEDOUT, "the standby is over a minute behind"};
}

void say_what_is_lacking(const Promotion& promotion) {
  if (promotion.is_whole) {
    std::cout << "The old site had handed over all that was saved"
              << (promotion.emptied.empty() ? "" : ", but for scratch volumes") << ".\n";
    return;
  }
  std::cout << "It has all that was saved before " << time_of_day(promotion.cut_at)
            << ". It may lack what the old site saved after that; it was promoted at "
            << time_of_day(promotion.promoted_at) << ".\n";
}

Status promote(const Arguments& arguments) {
  const auto turn = await_turn(arguments);
  AHEAD_TRY(turn);
  if (arguments.has("--cancel")) {
    AHEAD_TRY(cancel_promotion(arguments));
    std::cout << "The main site admits users, and the standby follows it.\n";
    return {};
  }
  const auto promotion = promote_standby(arguments);
  AHEAD_TRY(promotion);
  std::cout << "The standby serves, as site " << promotion->site << ", and "
            << arguments.text("DIR") << " stands for it.\n";
  say_what_is_lacking(*promotion);
  if (!promotion->is_whole) std::cout << "`ahead standby lost` names those changes.\n";
  if (const Status made = make_scratch_volumes_again(arguments); !made)
    return Error{made.error().code,
                 "a scratch volume is missing; run this again: " + made.error().message};
  return {};
}

Status drill(const Arguments& arguments) {
  if (arguments.has("--stop") == arguments.has("COPY"))
    return Error{EINVAL, "name a new folder for the copy, or give --stop"};
  const auto turn = await_turn(arguments);
  AHEAD_TRY(turn);
  if (arguments.has("--stop")) {
    AHEAD_TRY(stop_drill(arguments));
    std::cout << "No drill runs, and what was written to its copy is gone.\n";
    return {};
  }
  const auto cut_at = start_drill(arguments);
  AHEAD_TRY(cut_at);
  const std::string folder = arguments.text("COPY");
  const Arguments copy({{"DIR", {folder}}, {"--patience", arguments.list("--patience")}});
  if (const auto served = await_promoted_site(copy); !served) {
    return Error{EIO,
                 concat("the copy does not serve: see data/drill/log on the standby's servers, ",
                        "and end it with --stop (", served.error().message, ")")};
  }
  AHEAD_TRY(make_scratch_volumes_again(copy));
  std::cout << "The copy serves, and has all that was saved before " << time_of_day(*cut_at)
            << ".\n"
            << folder << " stands for it: `ahead user add " << folder << " NAME` makes a client.\n"
            << "End it with `ahead standby drill " << arguments.text("DIR") << " --stop`.\n";
  return {};
}

using LostPaths = std::map<std::string, std::set<uint32_t>>;  // with the uids that have said so

// A client that has been restarted knows some of its files only by their inodes.
void find_names(LostPaths& paths, const VolumeTable& table, Caller& caller) {
  const std::string prefix = concat("/", kByInodeFolder, "/");
  std::map<VolumeId, std::map<Ino, std::vector<std::string>>> nameless;
  for (const auto& [path, uids] : paths) {
    if (!path.starts_with(prefix)) continue;
    const Ino ino{std::strtoull(&path[prefix.size()], nullptr, 10)};
    nameless[volume_of(ino)][ino].push_back(path);
  }
  for (const auto& [volume, some] : nameless) {
    GetPaths ask;
    for (const auto& [ino, unused] : some) ask.inos.push_back(ino);
    caller.ask_until(control_addresses(table.servers_of(volume), feed_of(volume)), ask, 30s,
                     [&](const std::vector<std::string>& found) {
                       for (size_t i = 0; i < std::min(found.size(), ask.inos.size()); i++) {
                         for (const std::string& path : nameless[volume][ask.inos[i]]) {
                           if (found[i].empty()) continue;
                           const size_t rest = std::min(path.find('/', prefix.size()), path.size());
                           paths[found[i] + path.substr(rest)].merge(paths.extract(path).mapped());
                         }
                       }
                       return true;
                     });
  }
}

// A server sends only what Losses has room for.
bool may_have_more(const SiteStatus& status) {
  Losses with_another{.paths = status.lost_paths};
  with_another.paths.emplace_back(3 * kMaxPath, '~');  // a volume's path, one in it, and a name
  tidy(with_another);
  return with_another.has_more;
}

Status lost(const Arguments& arguments) {
  const auto link = reach_as_administrator(arguments);
  AHEAD_TRY(link);
  const auto table = read_volume_table(arguments, **link);
  AHEAD_TRY(table);
  if (table->site() == 0) return Error{ENOENT, "no standby has been promoted"};
  LostPaths paths;
  std::string incomplete, exports;
  for (ListLosses question;;) {
    const auto reply = (*link)->ask(question);
    AHEAD_TRY(reply);
    for (const Losses& losses : reply->losses) {
      if (losses.site != table->site()) continue;
      for (const std::string& path : losses.paths) paths[path].insert(losses.uid);
      if (losses.has_more)
        incomplete += concat("Uid ", losses.uid, " has lost more than is listed.\n");
    }
    if (reply->losses.empty() || reply->losses.back().uid == UINT32_MAX) break;
    question.from_uid = reply->losses.back().uid + 1;
  }
  auto site = SiteSurvey::of(arguments, table->site());
  AHEAD_TRY(site);
  site->ask(AskSite{.wants_lost_paths = true}, 5s);
  for (const auto& [number, address, status] : site->servers) {
    if (!status)
      incomplete += concat("Server ", number, " does not answer, and may know of more.\n");
    if (status && may_have_more(*status))
      incomplete += concat("Server ", number, " may have had more than is listed.\n");
    for (const std::string& path : status ? status->lost_paths : std::vector<std::string>())
      paths[path];
  }
  find_names(paths, *table, *site->caller);
  auto returned = SiteSurvey::of(arguments, table->site() + 1);
  AHEAD_TRY(returned);
  returned->ask(AskSite{.wants_lost_paths = true}, 5s);
  for (const auto& [number, address, status] : returned->servers) {
    if (!status || status->exported_to.empty()) continue;
    for (const std::string& path : status->lost_paths) paths[path];
    if (may_have_more(*status)) {
      incomplete += concat("Server ", number, " may have more than is listed: see its ",
                           status->exported_to, "/list.\n");
    }
    exports += concat("Server ", number, " at ", address, " has the old site's files in ",
                      status->exported_to, ".\n");
  }
  const Promotion& promotion = *table->sites->promotion;
  say_what_is_lacking(promotion);
  if (!promotion.is_whole || !paths.empty()) {
    std::cout << "Changes to " << format_count(paths.size(), "path")
              << " are known to be lost. Each client adds its own when it reaches this site.\n";
  }
  for (const auto& [path, uids] : paths) {
    std::cout << printable(path);
    for (const uint32_t uid : uids) std::cout << (uid == *uids.begin() ? "\tuid " : ", ") << uid;
    std::cout << '\n';
  }
  std::cout << incomplete << exports;
  return {};
}

}  // namespace

std::vector<Command> standby_commands() {
  const Parameter folder = {"DIR", "The folder that `ahead cluster init` made"};
  const Parameter patience = {"--patience TIME", "How long to wait for the servers", "60s"};
  const Parameter volume = {"PATH", "The volume's root, from the share's"};
  return {
      {"standby", "Keep a second site that is seconds behind, and promote it"},
      {"standby add",
       "Make a folder for each of the standby's servers for one group: three, five or one",
       {folder,
        {"HOST...", "A server's name or address, and if not 7440, its first of four ports"},
        {"--group G", "The group whose volumes they hold", "1"},
        patience},
       add},
      {"standby remove",
       "Give the standby up, or the old site's return",
       {folder, patience},
       remove},
      {"standby replace",
       "Make a folder for a server that takes the place of one of the standby's, at another "
       "address",
       {folder,
        {"NUMBER", "As `ahead standby status` shows it"},
        {"HOST", "The new server's name or address, and if not 7440, its first of four ports"},
        patience},
       replace},
      {"standby exclude",
       "Leave a scratch volume out of the standby. A promotion makes it again, empty",
       {folder, volume, patience},
       exclude_from_standby},
      {"standby include",
       "Have the standby hold such a volume again",
       {folder, volume, patience},
       include_in_standby},
      {"standby drill",
       "Serve a copy of the share beside the standby, without disturbing either site",
       {folder,
        {"[COPY]", "A new folder, which stands for the copy as DIR does for the share"},
        {"--port N", "Of the copy's servers", "7450"},
        {"--stop", "End the drill, and delete its copy"},
        patience},
       drill},
      {"standby status",
       "Show which site serves, and how far the other is behind",
       {folder, {"--json", "Print it as JSON"}},
       status},
      {"standby promote",
       "Stop the main site for good, and have the standby serve. It is safe to run again",
       {folder,
        // Off, since two sites then take writes if the word is wrong. Give it when the main site is
        // lost. There is no gain to measure. See journal/standby.md.
        {"--old-site-is-off", "Your word that no user can reach the main site, if this cannot"},
        // Off, since those servers may know of a later cut, and the new site has no spare. Give it
        // when they will not be back soon. There is no gain to measure. See journal/standby.md.
        {"--with-few", "Go on even if most servers of one of the standby's groups do not answer"},
        {"--cancel", "Undo a promotion that was broken off before its order was written"},
        patience},
       promote},
      {"standby lost",
       "Name the saved changes that the promoted site lacks, as far as anybody knows them",
       {folder, patience},
       lost},
  };
}

}  // namespace ahead::tools

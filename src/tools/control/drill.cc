#include "tools/control/drill.h"

#include "base/durable.h"
#include "base/log.h"
#include "wire/net/address.h"

namespace ahead::tools {
namespace {

using namespace std::chrono_literals;
using namespace server::cluster;
using Step = DrillStandby::Step;

Result<SiteSurvey> survey_standby(const Arguments& arguments) {
  const auto site = serving_site(arguments.text("DIR"));
  AHEAD_TRY(site);
  auto standby = SiteSurvey::of(arguments, *site + 1);
  AHEAD_TRY(standby);
  if (standby->servers.empty()) return Error{ENOENT, "the share has no standby"};
  standby->ask(AskSite{}, 2s);
  return standby;
}

// Leaves one server of each group, in the order of the groups.
Status choose_servers(SiteSurvey& standby) {
  const std::optional<SiteCut> cut = standby.complete();
  if (!cut) return Error{EAGAIN, "the standby has no complete copy yet"};
  for (const SiteSurvey::Server& server : standby.servers) {
    if (server.status && !server.status->drill.empty())
      return Error{EBUSY,
                   "a drill is under way, at " + server.status->drill + ": end it with --stop"};
  }
  std::vector<SiteSurvey::Server> chosen;
  for (const GroupEntry& group : cut->standby) {
    const auto follows = [&](const std::string& address) {
      return standby.answers(address) && standby.find(address)->status->trouble.empty() &&
             std::ranges::all_of(standby.find(address)->status->mirrors, &std::string::empty,
                                 &MirrorStatus::trouble);
    };
    // The first collects the cuts. While the main site is down, none follows.
    auto one = std::find_if(group.servers.rbegin(), group.servers.rend(), follows);
    if (one == group.servers.rend()) {
      one = std::find_if(group.servers.rbegin(), group.servers.rend(),
                         std::bind_front(&SiteSurvey::answers, &standby));
    }
    if (one == group.servers.rend())
      return Error{EHOSTDOWN, concat("no server of the standby's group ", group.id, " answers")};
    chosen.push_back(*standby.find(*one));
  }
  standby.servers = std::move(chosen);
  return {};
}

Result<Time> start_on(SiteSurvey& chosen, uint16_t port, std::chrono::milliseconds patience,
                      const std::string& folder) {
  chosen.ask(DrillStandby{Step::prepare}, patience);
  AHEAD_TRY(chosen.check_all_answer());
  // Each has answered with a cut that none of the stores which it has linked is beyond.
  const Authority authority = Authority::create();
  AHEAD_TRY(authority.save(folder + "/authority"));
  AHEAD_TRY(make_folder(folder + "/addresses"));
  DrillStandby drill{.step = Step::start, .cluster = random_identity()};
  AHEAD_TRY(assign(drill.order, draft_order(authority, *chosen.complete(), false)));
  std::vector<GroupEntry>& groups = drill.order.cut.standby;
  if (groups.size() != chosen.servers.size())
    return Error{EAGAIN, "the standby has just been given another group: try again"};
  std::map<std::string, uint16_t> on_host;
  for (size_t i = 0; i < groups.size(); i++) {
    Address address = *Address::parse(chosen.servers[i].address);
    address.port = port + on_host[address.host]++;
    groups[i].servers = {address.text()};
    groups[i].numbers = {chosen.servers[i].number};
    AHEAD_TRY(replace_file(concat(folder, "/addresses/", groups[i].numbers[0]), address.text()));
  }
  for (const SiteSurvey::Server& server : chosen.servers) {
    const auto own = authority.issue_server(server.number, {Address::parse(server.address)->host});
    AHEAD_TRY(own);
    drill.order.certificate = own->certificate, drill.order.key = own->key;
    drill.servers_authority = own->servers_authority, drill.users_authority = own->users_authority;
    const auto started =
        chosen.caller->ask(control_address_of(server.address), drill).wait(patience);
    if (!started)
      return Error{EIO, concat("server ", server.number, ": ", started.error().message)};
  }
  return drill.order.cut.taken_at;
}

}  // namespace

Result<Time> start_drill(const Arguments& arguments) {
  const auto patience = arguments.duration("--patience");
  AHEAD_TRY(patience);
  const auto port = arguments.number("--port", 1, 65000);
  AHEAD_TRY(port);
  auto standby = survey_standby(arguments);
  AHEAD_TRY(standby);
  AHEAD_TRY(choose_servers(*standby));
  Time cut_at = 0;
  AHEAD_TRY(make_whole_folder(arguments.text("COPY"), [&](const std::string& folder) {
    const Status started = assign(
        cut_at,
        start_on(*standby, *port, duration_cast<std::chrono::milliseconds>(*patience), folder));
    if (!started) standby->ask(DrillStandby{Step::end}, 10s);
    return started;
  }));
  return cut_at;
}

Status stop_drill(const Arguments& arguments) {
  auto standby = survey_standby(arguments);
  AHEAD_TRY(standby);
  standby->forget_replaced();
  standby->ask(DrillStandby{Step::end}, 30s);
  return standby->check_all_answer();
}

}  // namespace ahead::tools

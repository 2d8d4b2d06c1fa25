// `ahead cluster ...`. They work on the folder that `init` makes:
//
//   authority/   the keys that issue credentials; no server needs them
//   addresses/N  where clients reach each server, for `ahead user`
//   server-N/    server.toml, credentials/ and data/, to be copied to that server's machine
#include <iomanip>
#include <iostream>

#include "base/durable.h"
#include "base/log.h"
#include "server/cluster/peers/config.h"
#include "tools/admin/cluster_folder.h"
#include "tools/admin/commands.h"
#include "tools/admin/survey.h"
#include "wire/trust/authority.h"

namespace ahead::tools {
namespace {

using namespace server::cluster;
using server::Position;

constexpr uint16_t kDefaultClientPort = 7440;
constexpr std::string_view kHowToStart =
    "There, run `chown -R aheadfs: /var/lib/aheadfs` and `systemctl enable --now ahead-server`.\n"
    "Or keep the folder anywhere, and run `ahead server --config server.toml` in it.\n";

// From "host" or "host:port", with the port for clients. The one for peers comes next.
Result<std::string> peer_address_for(const std::string& word) {
  const bool has_port = word.find(':') != word.npos && !word.ends_with(']');
  auto address = Address::parse(has_port ? word : concat(word, ":", kDefaultClientPort));
  if (address && address->port++ && is_peer_address(address->text()) &&
      word.find_first_of("'\"/, \n") == word.npos) {
    return address->text();
  }
  return Error{EINVAL, "'" + word + "' is not HOST or HOST:PORT"};
}

// With one address, the server stands alone and has no use for etcd.
Status write_server(const std::string& cluster, const Authority& authority, ServerId id,
                    const std::vector<std::string>& addresses) {
  const std::string folder = concat(cluster, "/server-", id);
  Address address = *Address::parse(addresses[id - 1]);
  const auto credentials = authority.issue_server(id, {address.host});
  AHEAD_TRY(credentials);
  AHEAD_TRY(make_folder(folder + "/data"));
  AHEAD_TRY(credentials->save(folder + "/credentials"));

  address.port--;
  AHEAD_TRY(make_folder(cluster + "/addresses"));
  AHEAD_TRY(replace_file(concat(cluster, "/addresses/", id), address.text()));
  std::string text = concat("listen = '", listening(address).text(), "'\n", "data = 'data'\n",
                            "credentials = 'credentials'\nroot_owner = 0\nroot_group = 0\n");
  if (addresses.size() > 1) {
    text += concat("\n[cluster]\nid = ", id, "\nservers = [\n");
    for (const std::string& server : addresses) text += "  '" + server + "',\n";
    text += "]\n";
  }
  return replace_file(folder + "/server.toml", text);
}

void say_where_to_copy(const std::string& cluster, ServerId id,
                       const std::vector<std::string>& addresses) {
  std::cout << "Copy what is in " << cluster << "/server-" << id << " to "
            << Address::parse(addresses[id - 1])->host << ":/var/lib/aheadfs.\n";
}

Status init(const Arguments& arguments) {
  const std::string folder = arguments.text("DIR");
  std::vector<std::string> addresses;
  for (const std::string& word : arguments.list("HOST")) {
    const auto address = peer_address_for(word);
    AHEAD_TRY(address);
    if (std::ranges::count(addresses, *address)) return Error{EINVAL, word + " is given twice"};
    addresses.push_back(*address);
  }
  AHEAD_TRY(make_whole_folder(folder, [&](const std::string& draft) -> Status {
    const Authority authority = Authority::create();
    AHEAD_TRY(authority.save(draft + "/authority"));
    for (ServerId id = 1; id <= addresses.size(); id++) {
      AHEAD_TRY(write_server(draft, authority, id, addresses));
      if (addresses.size() == 1) break;
      AHEAD_TRY(replace_file(concat(draft, "/server-", id, "/data/", kFoundFile), ""));
    }
    return {};
  }));
  for (ServerId id = 1; id <= addresses.size(); id++) say_where_to_copy(folder, id, addresses);
  std::cout << kHowToStart << "Keep " << folder << "/authority safe: it issues every credential.\n";
  return {};
}

std::string state_of(const Report* report, Position head) {
  if (!report) return "down";
  if (!report->trouble.empty()) return "waiting: " + report->trouble;
  if (!report->store_open) return "copying a store";
  if (!report->votes) return "waiting: it does not vote yet";
  return concat(report->leading ? "sequencer" : "follower", report->holds(head) ? "" : "; behind",
                report->full ? "; disk nearly full" : "");
}

// A server that votes may still be copying a store, or far behind. It is no spare until it could
// take over, and an operator who upgrades one server at a time waits for just that.
bool could_take_over(const Report* report, Position head) {
  return report && report->votes && report->holds(head);
}

void say_versions(const Survey& survey, const Report& sequencer) {
  FormatVersion newest = 0;
  for (const Member& member : survey.membership().members) {
    if (const Report* report = survey.find(member.id))
      newest = std::max(newest, report->newest_version);
  }
  if (sequencer.cluster_version == 0) return;  // it has only just started
  std::cout << "The cluster is at version " << sequencer.cluster_version;
  if (newest > sequencer.cluster_version) {
    std::cout << ", and moves to " << newest << " once every server is upgraded and up";
  }
  std::cout << ".\n";
}

Status status(const Arguments& arguments) {
  auto survey = Survey::take(arguments.text("DIR"));
  AHEAD_TRY(survey);
  const auto head = survey->let_followers_reach_head();
  AHEAD_TRY(head);
  const auto row = [](const auto& id, const auto& address, const auto& applied, const auto& state) {
    std::cout << std::left << std::setw(7) << id << ' ' << std::setw(24) << address << ' '
              << std::setw(12) << applied << ' ' << state << '\n';
  };
  row("server", "address", "applied", "state");
  size_t voting = 0, current = 0;
  const Report* sequencer = nullptr;
  const bool mixed = survey->has_mixed_versions();
  for (const Member& member : survey->membership().members) {
    const Report* report = survey->find(member.id);
    Address address = *Address::parse(member.address);
    address.port--;
    row(member.id, report ? report->client_address : address.text(),
        report ? concat(report->applied) : "-",
        state_of(report, *head) +
            (report && mixed ? concat("; runs version ", report->newest_version) : ""));
    voting += report && report->votes;
    current += could_take_over(report, *head);
    if (report && report->leading) sequencer = report;
  }
  const size_t needed = survey->membership().majority();
  if (voting < needed) {
    return Error{
        EAGAIN, concat("no majority: it has ", voting, " of the ", needed, " votes that it needs")};
  }
  if (!sequencer) return Error{EAGAIN, "there is no sequencer"};
  say_versions(*survey, *sequencer);
  std::cout << "Serving; " << current - std::min(current, needed) << " more may fail.\n";
  return {};
}

Status add(const Arguments& arguments) {
  const std::string folder = arguments.text("DIR");
  const auto address = peer_address_for(arguments.text("HOST"));
  AHEAD_TRY(address);
  const auto authority = Authority::load(folder + "/authority");
  AHEAD_TRY(authority);
  auto survey = Survey::take(folder);
  AHEAD_TRY(survey);
  const auto membership = survey->add(*address);
  AHEAD_TRY(membership);
  std::vector<std::string> addresses(membership->next_id - 1);
  for (const Member& member : membership->members) addresses[member.id - 1] = member.address;
  const ServerId id = std::ranges::find(membership->members, *address, &Member::address)->id;
  AHEAD_TRY(write_server(folder, *authority, id, addresses));
  say_where_to_copy(folder, id, addresses);
  std::cout << kHowToStart
            << "It votes once it has caught up. Add it to the clients' list of servers.\n";
  return {};
}

Status remove(const Arguments& arguments) {
  const auto number = arguments.number("SERVER", 1, UINT32_MAX);
  AHEAD_TRY(number);
  const auto id = static_cast<ServerId>(*number);
  auto survey = Survey::take(arguments.text("DIR"));
  AHEAD_TRY(survey);
  if (survey->membership().voters() == 1 && survey->membership().votes(id)) {
    return Error{EINVAL, concat("server ", id, " is the last one")};
  }
  const auto left = survey->remove(id);
  AHEAD_TRY(left);
  AHEAD_TRY(remove_tree(concat(arguments.text("DIR"), "/addresses/", id)));
  std::cout << "Server " << id
            << " is out of the cluster, and stops by itself. Its certificate is revoked.\n";
  if (left->voters() < 3) std::cout << "The cluster now stops if any one server does.\n";
  return {};
}

}  // namespace

std::vector<Command> cluster_commands() {
  const Parameter folder{"DIR", "The folder that init made, or one server's"};
  const std::string host = "A server's name or address, and if not 7440, its first of four ports";
  return {
      {"cluster", "Set up the servers and change them"},
      {"cluster init",
       "Make the authority, and a folder for each server",
       {{"DIR", "A new folder"}, {"HOST...", host}},
       init},
      {"cluster status", "Show how each server is doing", {folder}, status},
      {"cluster add",
       "Give a further server an id and a folder",
       {{"DIR", "The folder that init made"}, {"HOST", host}},
       add},
      {"cluster remove", "Take a server out for good", {folder, {"SERVER", "Its number"}}, remove},
  };
}

}  // namespace ahead::tools

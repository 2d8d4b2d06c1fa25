#include "server/cluster/seats.h"

#include "base/log.h"

namespace ahead::server::cluster {
namespace {

using namespace std::chrono_literals;

constexpr auto kCallTimeout = 1s;

Result<Roster> change_roster(const Context& context, const std::function<Status(Roster&)>& change) {
  auto roster = context.ledger.change_roster(change);
  if (roster) context.peers.learn(*roster);
  return roster;
}

}  // namespace

std::string etcd_peer_url(const Seat& seat) {
  return "https://" + etcd_peer_address(seat.address).text();
}

Result<Roster> add_server(const Context& context, const std::string& address) {
  if (!is_peer_address(address)) return Error{EINVAL, "'" + address + "' is not host:port"};
  return change_roster(context, [&](Roster& roster) -> Status {
    const auto seat = std::ranges::find(roster.seats, address, &Seat::address);
    if (seat == roster.seats.end()) {
      roster.seats.push_back({.id = roster.next_id++, .address = address});
    } else if (seat->votes) {
      return Error{EINVAL, concat(address, " is server ", seat->id, " already")};
    }
    return {};
  });
}

Result<Roster> remove_server(const Context& context, ServerId id) {
  const auto unseat = [&](Roster& roster) -> Status {
    std::erase_if(roster.seats, [&](const Seat& seat) { return seat.id == id; });
    return {};
  };
  auto control = context.ledger.control(kCallTimeout);
  AHEAD_TRY(control);
  if (id == 0 || id >= control->roster.next_id)
    return Error{EINVAL, concat("there is no server ", id)};
  const Seat* seat = control->roster.find(id);
  const std::string url = seat ? etcd_peer_url(*seat) : "";
  // This is asked only now: without the member, the others may have to hold an election, and
  // refusing then would leave the removal half done.
  PeerView after = context.peers.view();
  after.self.roster = control->roster;
  AHEAD_TRY(unseat(after.self.roster));
  if (!after.hears_majority())
    return Error{EINVAL, concat("without server ", id, ", those that are up are no majority")};
  if (!after.majority(&Report::votes))  // as during an election
    return Error{EAGAIN, concat("without server ", id, ", those that vote are no majority")};
  // The member goes first, while its server still helps to make the majority that this needs.
  const auto drop_member = [&]() -> Status {
    if (!context.config.runs_member()) return {};
    return remove_members(context, [&](const std::string& other) { return other == url; });
  };
  AHEAD_TRY(drop_member());
  auto roster = change_roster(context, unseat);
  AHEAD_TRY(roster);
  AHEAD_TRY(drop_member());  // in case it rejoined in between
  return roster;
}

Status set_votes(const Context& context, bool votes) {
  AHEAD_TRY(change_roster(context, [&](Roster& roster) -> Status {
    const auto seat = std::ranges::find(roster.seats, context.config.id, &Seat::id);
    if (seat == roster.seats.end() || seat->address != context.config.address()) {
      return Error{ENOENT, "the cluster has no such server: see 'ahead cluster add'"};
    }
    seat->votes = votes;
    return {};
  }));
  return {};
}

Status remove_members(const Context& context,
                      const std::function<bool(const std::string&)>& which) {
  return context.etcd.any([&](etcd::Endpoint& endpoint) -> Status {
    const auto list = endpoint.members(kCallTimeout);
    AHEAD_TRY(list);
    for (const etcd::api::Member& member : list->members()) {
      if (which(member.peer_urls(0))) AHEAD_TRY(endpoint.remove(member.id(), kCallTimeout));
    }
    return {};
  });
}

}  // namespace ahead::server::cluster

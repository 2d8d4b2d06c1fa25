#include "server/cluster/reconfiguration.h"

#include <thread>

#include "base/clock.h"
#include "base/log.h"

namespace ahead::server::cluster {
namespace {

using namespace std::chrono_literals;

constexpr auto kCallTimeout = 1s;

Result<Membership> change_membership(const Context& context,
                                     const std::function<Status(Membership&)>& change) {
  auto membership = context.etcd_log.change_membership(change);
  if (membership) context.peers.learn(*membership);
  return membership;
}

Status unseat(ServerId id, Membership& membership) {
  std::erase_if(membership.members, [&](const Member& member) { return member.id == id; });
  return {};
}

Status remove_member(const Context& context, uint64_t id) {
  return context.etcd.any([&](auto& endpoint) { return endpoint.remove(id, kCallTimeout); });
}

PeerView view_with(const Context& context, const Membership& membership) {
  PeerView view = context.peers.view();
  view.self.membership = membership;
  return view;
}

// A removed server's disk is lost to the cluster, so a majority of those that stay must have the
// share on their own. Under load they reach the head a few tens of milliseconds after it commits.
Status await_full_copies(const Context& context, const Membership& staying) {
  const auto control = context.etcd_log.control(kCallTimeout);
  AHEAD_TRY(control);
  const auto has_copy = [&](const Report& voter) { return voter.holds(control->head.position); };
  for (const auto end = Clock::now() + kCallTimeout; Clock::now() < end;) {
    if (view_with(context, staying).majority(has_copy)) return {};
    std::this_thread::sleep_for(20ms);
  }
  return Error{EAGAIN,
               "too few of the servers that would stay have a full copy of the share; wait until "
               "`ahead cluster status` shows none of them copying or behind"};
}

// A member that has been removed goes on taking requests until it exits, and panics at them. So its
// server, if that can be told, first stops using it, and offering it to the others.
void idle_member_of(const Context& context, ServerId id) {
  for (const auto end = Clock::now() + 3 * kCallTimeout; Clock::now() < end;
       std::this_thread::sleep_for(20ms)) {
    const auto report = context.peers.ask(id, AskReport{.is_to_leave = true}, kCallTimeout);
    if (!report || !report->is_leaving) return;
    if (report->member == 0) break;
  }
  // By then each of the others has either heard that, or takes the server for silent.
  std::this_thread::sleep_for(
      std::min<Clock::duration>(context.config.failure_timeout, kCallTimeout));
}

}  // namespace

std::string etcd_peer_url(const Member& member) {
  return "https://" + etcd_peer_address(member.address).text();
}

Result<Membership> add_server(const Context& context, const std::string& address,
                              ServerId least_id) {
  if (!is_peer_address(address)) return Error{EINVAL, "'" + address + "' is not host:port"};
  return change_membership(context, [&](Membership& membership) -> Status {
    const auto member = std::ranges::find(membership.members, address, &Member::address);
    if (member == membership.members.end()) {
      membership.skip_to(least_id);
      membership.members.push_back({.id = membership.next_id++, .address = address});
    } else if (member->votes) {
      return Error{EINVAL, concat(address, " is server ", member->id, " already")};
    }
    return {};
  });
}

Result<Membership> remove_server(const Context& context, std::span<const Context* const> volumes,
                                 ServerId id) {
  auto control = context.etcd_log.control(kCallTimeout);
  AHEAD_TRY(control);
  if (id == 0 || id >= control->membership.next_id)
    return Error{EINVAL, concat("there is no server ", id)};
  const Member* member = control->membership.find(id);
  // This is asked only now: without the member, the others may have to hold an election, and
  // refusing then would leave the removal half done.
  Membership staying = control->membership;
  AHEAD_TRY(unseat(id, staying));
  const PeerView after = view_with(context, staying);
  if (!after.hears_majority())
    return Error{EINVAL, concat("without server ", id, ", those that are up are no majority")};
  if (!after.majority(&Report::votes))  // as during an election
    return Error{EAGAIN, concat("without server ", id, ", those that vote are no majority")};
  if (member) {
    AHEAD_TRY(await_full_copies(context, staying));
    for (const Context* const volume : volumes) AHEAD_TRY(await_full_copies(*volume, staying));
  }
  // The member goes first, while its server still helps to make the majority that this needs.
  const bool has_members = context.config.runs_member();
  if (has_members && member) {
    idle_member_of(context, id);
    AHEAD_TRY(remove_member_at(context, etcd_peer_url(*member)));
  }
  auto membership = change_membership(context, std::bind_front(unseat, id));
  AHEAD_TRY(membership);
  if (has_members) AHEAD_TRY(remove_stray_members(context));
  return membership;
}

Result<Membership> shun_foreign_server(const Context& context, ServerId id) {
  return change_membership(context, [&](Membership& membership) -> Status {
    if (membership.find(id)) return Error{EINVAL, concat("server ", id, " is in this group")};
    membership.skip_to(id + 1);
    std::erase(membership.foreign, id);
    return {};
  });
}

Status set_votes(const Context& context, bool votes) {
  AHEAD_TRY(change_membership(context, [&](Membership& membership) -> Status {
    const auto member = std::ranges::find(membership.members, context.config.id, &Member::id);
    if (member == membership.members.end() || member->address != context.config.address()) {
      return Error{ENOENT, "the cluster has no such server: see 'ahead cluster add'"};
    }
    member->votes = votes;
    return {};
  }));
  return {};
}

Status remove_member_at(const Context& context, const std::string& peer_url) {
  const auto list = context.etcd_log.members();
  AHEAD_TRY(list);
  for (const etcd::api::Member& member : list->members()) {
    if (member.peer_urls(0) == peer_url) AHEAD_TRY(remove_member(context, member.id()));
  }
  return {};
}

Status remove_stray_members(const Context& context) {
  // In this order, since a server is in the membership before its member is made.
  const auto list = context.etcd_log.members();
  AHEAD_TRY(list);
  const auto control = context.etcd_log.control(kCallTimeout);
  AHEAD_TRY(control);
  for (const etcd::api::Member& member : list->members()) {
    if (!std::ranges::count(control->membership.members, member.peer_urls(0), etcd_peer_url))
      AHEAD_TRY(remove_member(context, member.id()));
  }
  return {};
}

Status finish_own_removal(const Context& context, bool had_member) {
  const auto control = context.etcd_log.control(kCallTimeout);
  AHEAD_TRY(control);
  if (control->founding.id != context.peers.view().self.founding_id) return {};
  context.peers.learn(control->membership);
  const Member* const self = control->membership.find(context.config.id);
  if (!self || self->address != context.config.address()) return {};
  // A server gives up its vote before it removes its own member.
  if (!self->votes && !had_member) return {};
  const auto list = context.etcd_log.members();
  AHEAD_TRY(list);
  for (const etcd::api::Member& member : list->members()) {
    if (member.peer_urls(0) == etcd_peer_url(*self)) return {};
  }
  AHEAD_TRY(change_membership(context, std::bind_front(unseat, self->id)));
  return {};
}

}  // namespace ahead::server::cluster

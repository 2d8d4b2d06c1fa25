#include "tools/control/roster.h"

#include "base/log.h"
#include "wire/net/address.h"

namespace ahead::tools {

Result<Roster> Roster::take(const Arguments& arguments, client::DirectLink& root) {
  Roster roster;
  AHEAD_TRY(assign(roster.table_, read_volume_table(arguments, root)));
  auto revoked = root.ask(ListRevocations{});
  AHEAD_TRY(revoked);
  roster.revocations_ = std::move(revoked->revocations);
  AHEAD_TRY(assign(roster.numbers_, Survey::groups_in(arguments.text("DIR"))));
  std::vector<ServerId> out_of_first_group;
  for (const GroupEntry& group : roster.table_.groups) {
    std::set<ServerId>& numbers = roster.numbers_[group.id];
    numbers.insert(group.numbers.begin(), group.numbers.end());
    numbers.erase(0);  // a single server's own folder does not say
    const auto survey = survey_group(arguments, group);
    // Without a table, only the membership can show that the folder is an old copy.
    if (!survey && survey.error().code != ENOENT && roster.table_.version == 0)
      return survey.error();
    if (!survey && survey.error().code == ENOENT)
      roster.members_.insert(numbers.begin(), numbers.end());
    if (!survey) continue;
    for (const Member& member : survey->membership().members) {
      numbers.insert(member.id);
      roster.members_.insert(member.id);
    }
    if (group.id == kFirstGroup) out_of_first_group = survey->membership().removed();
  }
  for (const Revoke& order : roster.table_.revocations) {
    if (std::ranges::count(roster.revocations_, order) == 0) roster.revocations_.push_back(order);
  }
  for (const ServerId id : out_of_first_group) {
    if (!roster.is_revoked(id) && roster.group_of(id).value_or(kFirstGroup) == kFirstGroup)
      roster.revocations_.push_back({.serial = id});
  }
  return roster;
}

std::set<ServerId> Roster::numbers_of(GroupId group) const {
  return numbers_.contains(group) ? numbers_.at(group) : std::set<ServerId>();
}

std::optional<GroupId> Roster::group_of(ServerId id) const {
  for (const auto& [group, numbers] : numbers_) {
    if (numbers.contains(id)) return group;
  }
  return std::nullopt;
}

bool Roster::is_revoked(ServerId id) const {
  return !members_.contains(id) && std::ranges::count(revocations_, Revoke{.serial = id}) > 0;
}

bool Roster::is_in_service(ServerId id) const {
  const auto group = group_of(id);
  return group && table_.find_group(*group) && !is_revoked(id);
}

Status Roster::check_complete(GroupId only) const {
  for (const GroupEntry& group : table_.groups) {
    if (only != 0 && group.id != only) continue;
    const size_t known = std::ranges::count_if(numbers_of(group.id),
                                               [this](ServerId id) { return !is_revoked(id); });
    // Without a table the list of servers is the folder's own, and the membership has been heard.
    if (known >= group.servers.size() || table_.version == 0) continue;
    return Error{
        ESTALE,
        concat("this copy of the cluster's folder is older than the servers of group ", group.id,
               ": use the current one, or copy each server's server.toml into server-NUMBER/")};
  }
  return {};
}

Result<ServerId> Roster::first_unused() const {
  AHEAD_TRY(check_complete());
  ServerId last = 0;
  for (const auto& [group, numbers] : numbers_) {
    if (!numbers.empty()) last = std::max(last, *numbers.rbegin());
  }
  for (const Revoke& order : revocations_) {
    if (order.is_of_server()) last = std::max(last, static_cast<ServerId>(order.serial));
  }
  for (const GroupEntry& group : table_.sites.value_or(Sites{}).standby)
    last = std::max(last, group.numbers.back());
  return last + 1;
}

void Roster::write_into(VolumeTable& table) const {
  for (const Revoke& order : revocations_) {
    if (order.is_of_server() && !is_revoked(order.serial)) continue;
    if (std::ranges::count(table.revocations, order) == 0) table.revocations.push_back(order);
  }
  for (GroupEntry& group : table.groups) {
    std::set<ServerId> numbers = numbers_of(group.id);
    numbers.insert(group.numbers.begin(), group.numbers.end());
    group.numbers.assign(numbers.begin(), numbers.end());
  }
}

Result<Survey> survey_group(const Arguments& arguments, const GroupEntry& group) {
  const auto known = Survey::groups_in(arguments.text("DIR"));
  AHEAD_TRY(known);
  auto survey = Survey::take(arguments.text("DIR"), group.id);
  const bool is_single = !survey && survey.error().code == ENOENT && known->contains(group.id);
  if (survey || (is_single && group.servers.size() == 1)) return survey;
  // The folder has none of its present servers. Each one's port for peers comes after the clients'.
  std::set<std::string> peers;
  for (const std::string& server : group.servers) {
    auto address = Address::parse(server);
    if (address && address->port++) peers.insert(address->text());
  }
  const auto tls = strongest_tls(arguments.text("DIR"));
  AHEAD_TRY(tls);
  auto asked = Survey::take(*tls, peers);
  if (asked || group.servers.size() > 1) return asked;
  return survey.error();
}

Status revoke_servers(const Arguments& arguments, client::DirectLink& root,
                      const std::set<ServerId>& ids) {
  std::vector<Revoke> orders;
  for (const ServerId id : ids) orders.push_back({.serial = id});
  for (const Revoke& order : orders) AHEAD_TRY(root.ask(order));
  Status outcome = revoke_in_other_volumes(arguments, root, orders);
  // etcd goes by its own group's membership.
  const auto table = read_volume_table(arguments, root);
  AHEAD_TRY(table);
  for (const GroupEntry& group : table->groups) {
    if (table->version == 0) break;
    auto survey = survey_group(arguments, group);
    if (!survey && survey.error().code == ENOENT) continue;
    for (const ServerId id : ids) {
      if (survey && survey->membership().was_removed(id)) continue;
      const auto told = survey ? survey->remove(id, true) : survey.error();
      if (told) continue;
      outcome = Error{told.error().code, concat("group ", group.id, " still accepts server ", id,
                                                "'s certificate: ", told.error().message)};
      break;
    }
  }
  if (outcome) return {};
  return Error{outcome.error().code,
               "it is not yet revoked everywhere; run this again: " + outcome.error().message};
}

}  // namespace ahead::tools

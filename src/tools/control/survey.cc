#include "tools/control/survey.h"

#include <thread>

#include "base/clock.h"
#include "base/durable.h"
#include "server/cluster/peers/config.h"
#include "tools/control/cluster_folder.h"

namespace ahead::tools {

using namespace std::chrono_literals;

std::string client_address_for(const std::string& peer_address) {
  Address address = *Address::parse(peer_address);
  address.port--;
  return address.text();
}

Result<std::map<GroupId, std::set<ServerId>>> Survey::groups_in(const std::string& cluster) {
  const std::string folder = serving_folder(cluster);
  auto names = list_folder(folder);
  AHEAD_TRY(names);
  names->push_back(".");
  std::map<GroupId, std::set<ServerId>> groups;
  for (const std::string& name : *names) {
    auto file = ConfigFile::open(folder + "/" + name + "/server.toml");
    if (!file) continue;
    GroupId group = kFirstGroup;
    ServerId id =
        name.starts_with("server-") ? std::atoi(name.c_str() + std::strlen("server-")) : 0;
    file->read("group", group);
    file->read("cluster.id", id);
    file->read("standby.id", id);
    groups[group].insert(id);
  }
  return groups;
}

Result<Survey> Survey::take(const std::string& cluster, GroupId group) {
  const std::string folder = serving_folder(cluster);
  auto names = list_folder(folder);
  AHEAD_TRY(names);
  names->push_back(".");
  std::set<std::string> addresses;
  for (const std::string& name : *names) {
    auto file = ConfigFile::open(folder + "/" + name + "/server.toml");
    if (!file || !file->has("cluster")) continue;
    GroupId its_group = kFirstGroup;
    file->read("group", its_group);
    if (its_group != group) continue;
    ClusterConfig config;
    config.read(*file);
    for (const Member& member : config.membership().members) addresses.insert(member.address);
  }
  if (addresses.empty()) {
    return Error{ENOENT, folder + " describes no cluster; for one server, use `ahead doctor`"};
  }
  const auto tls = strongest_tls(cluster);
  AHEAD_TRY(tls);
  const auto groups = groups_in(cluster);
  AHEAD_TRY(groups);
  std::set<ServerId> others;
  for (const auto& [other, ids] : *groups) {
    if (other != group) others.insert(ids.begin(), ids.end());
  }
  return take(*tls, std::move(addresses), std::move(others));
}

Result<Survey> Survey::take(std::shared_ptr<Tls> tls, std::set<std::string> peer_addresses,
                            std::set<ServerId> of_other_groups) {
  Survey survey;
  survey.of_other_groups_ = std::move(of_other_groups);
  survey.addresses_ = std::move(peer_addresses);
  survey.caller_ = std::make_unique<Caller>(std::move(tls));
  AHEAD_TRY(survey.refresh());
  return survey;
}

bool Survey::has_mixed_versions() const {
  std::set<FormatVersion> versions;
  for (const auto& [id, report] : reports_) versions.insert(report.newest_version);
  return versions.size() > 1;
}

Result<server::Position> Survey::let_followers_reach_head() {
  server::Position head = 0;
  for (const auto& [id, report] : reports_) head = std::max(head, report.head);
  const auto before = reports_;
  const auto lags_in_a_volume = [&](const Report& report) {
    const uint64_t first = before.contains(report.id) ? before.at(report.id).volume_laps : 0;
    return report.volume_laps != 0 && report.volume_laps < first + 2;
  };
  const auto is_behind = [&](const auto& entry) {
    const Report& report = entry.second;
    return report.votes && report.store_open &&
           (!report.holds(head) || lags_in_a_volume(report) || report.sequencer == 0);
  };
  for (const auto end = Clock::now() + 1s;
       std::ranges::any_of(reports_, is_behind) && Clock::now() < end;) {
    std::this_thread::sleep_for(50ms);
    AHEAD_TRY(refresh());
  }
  for (auto& [id, report] : reports_) report.lacks_volumes |= lags_in_a_volume(report);
  return head;
}

template <class R>
Result<Membership> Survey::change(const R& request, ServerId shunned) {
  Error why{EAGAIN, "the cluster has no majority"};
  for (const auto end = Clock::now() + 10s; Clock::now() < end;
       std::this_thread::sleep_for(200ms)) {
    AHEAD_TRY(refresh());
    const auto merit = [&](const Member& member) {
      const Report* const report = member.id == shunned ? nullptr : find(member.id);
      return !report || !report->votes ? 0 : report->lacks_volumes ? 1 : 2;
    };
    const auto member = std::ranges::max_element(membership_.members, {}, merit);
    if (member == membership_.members.end() || merit(*member) == 0) continue;
    auto changed = caller_->ask(member->address, request).wait(10s);
    if (changed || changed.error().code == EINVAL) return changed;
    why = changed.error();
  }
  return why;
}

// Only to those that were asking when the operator was shown them.
Status Survey::vouch(Clock::duration patience) {
  std::vector<std::string> asking;
  for (const Member& member : membership_.members) {
    const Report* const report = find(member.id);
    if (report && report->asks_to_be_vouched_for) asking.push_back(member.address);
  }
  // One that no longer asks may have started meanwhile.
  for (const auto& answer : caller_->ask_all(asking, Vouch{}, 10s)) {
    if (!answer && answer.error().code != EINVAL) return answer.error();
  }
  for (const auto end = Clock::now() + patience; Clock::now() < end;
       std::this_thread::sleep_for(100ms)) {
    AHEAD_TRY(refresh());
    if (std::ranges::any_of(reports_, [](const auto& one) { return one.second.leading; }))
      return {};
  }
  return Error{ETIMEDOUT, "it has no sequencer yet: see `ahead cluster status`"};
}

Result<Membership> Survey::add(const std::string& peer_address, ServerId least_id) {
  return change(AddServer{peer_address, least_id}, 0);
}

Result<Membership> Survey::remove(ServerId id, bool is_foreign) {
  return change(RemoveServer{id, is_foreign}, id);
}

Status Survey::refresh() {
  const std::vector<std::string> asked(addresses_.begin(), addresses_.end());
  std::string errors;
  reports_.clear();
  for (const auto& report : caller_->reports(asked, 2s)) {
    if (!report) errors += "\n  " + report.error().message;
    // A machine that has left this group may have joined another, at the same address.
    if (!report || of_other_groups_.contains(report->id)) continue;
    if (report->membership.version >= membership_.version) membership_ = report->membership;
    reports_[report->id] = *report;
  }
  if (reports_.empty()) return Error{EHOSTDOWN, "no server answers:" + errors};
  addresses_.clear();
  for (const Member& member : membership_.members) addresses_.insert(member.address);
  return std::ranges::includes(asked, addresses_) ? Status{} : refresh();
}

}  // namespace ahead::tools

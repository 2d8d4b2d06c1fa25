// The standby site, for commands whose DIR is the cluster's folder. Each site has a folder of its
// own in that: see folder_of_site().
#pragma once

#include "server/cluster/peers/caller.h"
#include "tools/control/volumes.h"
#include "wire/trust/authority.h"

namespace ahead::tools {

using server::cluster::SiteCut;
using server::cluster::SiteStatus;

// A group of the standby that the table has just been given.
class NewStandbyGroup {
 public:
  // `servers` are "host:port", for clients. It is safe to repeat.
  static Result<NewStandbyGroup> enlist(const Arguments& arguments, GroupId group,
                                        const std::vector<std::string>& servers);
  // The group of the server with that number, whose place `address` takes, under a new number.
  static Result<NewStandbyGroup> replace(const Arguments& arguments, uint32_t number,
                                         const std::string& address);

  const GroupEntry& entry() const { return entry_; }
  const std::string& site_folder() const { return site_folder_; }
  // "host:port" of the main site's servers.
  std::vector<std::string> main_servers() const;
  // The lines of the server.toml of its server at that index that put it in the standby. `peers`
  // are its group's addresses for each other.
  std::vector<std::string> settings(size_t index, const std::vector<std::string>& main,
                                    const std::vector<std::string>& peers) const;
  // Notes its address in the site's folder too.
  Status write_credentials(size_t index, const std::string& folder) const;

 private:
  // `change` is given the first unused number, and leaves the group in its second argument.
  using Change = std::function<Status(VolumeTable&, GroupEntry&, uint32_t)>;
  static Result<NewStandbyGroup> after(const Arguments& arguments, const Change& change);

  std::string authority_, site_folder_;
  VolumeTable table_;
  GroupEntry entry_;
};

// As reach_as_administrator(), but it fails unless the cluster's version knows of sites.
Result<std::unique_ptr<client::DirectLink>> reach_for_sites(const Arguments& arguments);
Sites& sites_of(VolumeTable& table);  // which it adds if need be
uint64_t random_identity();

// What a promotion and a drill have in common.
Result<server::cluster::PromoteStandby> draft_order(const Authority& authority, const SiteCut& cut,
                                                    bool is_whole);

// Takes the standby out of the table, and revokes its credentials. The old site is given up too.
Status remove_standby(const Arguments& arguments);

// What the servers of one site say.
struct SiteSurvey {
  struct Server {
    uint32_t number = 0;
    std::string address;
    Result<SiteStatus> status = Error{ETIMEDOUT, "no answer"};
  };

  // Of the servers that the folder of that site lists. There are none if it has no such site.
  static Result<SiteSurvey> of(const Arguments& arguments, SiteNumber site);

  // Asks all at once, and keeps their answers.
  template <class R>
  void ask(const R& request, std::chrono::milliseconds patience) {
    std::vector<std::string> addresses;
    for (const Server& server : servers) addresses.push_back(server.address);
    auto answers = caller->ask_all(control_addresses(addresses), request, patience);
    for (size_t i = 0; i < servers.size(); i++) servers[i].status = std::move(answers[i]);
  }
  // The newest that any has named.
  std::optional<SiteCut> complete() const;
  const Server* find(const std::string& address) const;
  bool answers(const std::string& address) const { return find(address) && find(address)->status; }
  Status check_all_answer() const;
  // The folder lists a server that has been replaced, since the last complete cut may still need
  // it.
  void forget_replaced();
  // The first group of which no more than half answer, or 0.
  GroupId silent_group(const std::vector<GroupEntry>& groups) const;

  std::vector<Server> servers;
  std::shared_ptr<server::cluster::Caller> caller;
};

bool has_server(const std::vector<GroupEntry>& groups, uint32_t number);

// The name under which a standby's server reads.
inline std::string name_of_follower(uint32_t number) { return "standby-" + std::to_string(number); }

// "['a', 'b']"
std::string toml_list(const std::vector<std::string>& items);

}  // namespace ahead::tools

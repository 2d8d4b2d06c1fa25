// Which servers a cluster has and had. A server's number is its certificate's serial number, so no
// two may get the same one, and none may be forgotten when its group is retired. No one source
// knows them all: the cluster's folder may be an old copy, and the table of volumes from 0.2.
#pragma once

#include "tools/control/survey.h"
#include "tools/control/volumes.h"

namespace ahead::tools {

class Roster {
 public:
  // From the table, the revocations, the folder, and the memberships of the groups that answer.
  static Result<Roster> take(const Arguments& arguments, client::DirectLink& root);

  const VolumeTable& table() const { return table_; }
  // The root volume's, and one for each server that 0.2 took out of the first group without any.
  const std::vector<Revoke>& revocations() const { return revocations_; }

  // These include servers that have been removed. A group's are known even if the table lacks it.
  std::set<ServerId> numbers_of(GroupId group) const;
  std::optional<GroupId> group_of(ServerId id) const;
  bool is_revoked(ServerId id) const;
  bool is_in_service(ServerId id) const;

  // Fails if that group, or with 0 any, has a server whose number is not known.
  Status check_complete(GroupId group = 0) const;
  Result<ServerId> first_unused() const;
  // So that the next command need not rely on the folder.
  void write_into(VolumeTable& table) const;

 private:
  VolumeTable table_;
  std::vector<Revoke> revocations_;
  std::map<GroupId, std::set<ServerId>> numbers_;
  // Known to be in use, even if a restore by 0.2 has revoked the number by mistake.
  std::set<ServerId> members_;
};

// ENOENT if the group is a single server.
Result<Survey> survey_group(const Arguments& arguments, const GroupEntry& group);

// A server's certificate is root on the share, so every group must refuse it. It goes on past those
// that do not answer, and then fails.
Status revoke_servers(const Arguments& arguments, client::DirectLink& root,
                      const std::set<ServerId>& ids);

}  // namespace ahead::tools

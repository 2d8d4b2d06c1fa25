// What a shared host may do. An administrator writes this into the host's certificate, and the
// servers hold the host to it: see docs/operate/shared-hosts.md.
#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "fs/inode.h"

namespace ahead::inline wire {

// Whom a host treats root as, and any user that it may not act for.
inline constexpr Identity kNobody{.uid = 65534, .gid = 65534};

// As in "1000-1999,2005". An empty list stands for all numbers.
class NumberList {
 public:
  static Result<NumberList> parse(std::string_view text);

  bool allows(uint32_t number) const;
  bool allows_all() const { return ranges_.empty(); }
  std::string format() const;

 private:
  std::vector<std::pair<uint32_t, uint32_t>> ranges_;  // first and last
};

struct HostPolicy {
  // As in "host;users=1000-1999;volumes=1,4;root".
  static Result<HostPolicy> parse(std::string_view text);
  std::string format() const;

  bool may_act_as(uint32_t uid) const {
    return uid == 0 ? has_root : uid == kNobody.uid || users.allows(uid);
  }
  // Every path starts in the root volume, so no host is kept out of that.
  bool may_use(uint32_t volume) const { return volume == 0 || volumes.allows(volume); }

  NumberList users;
  NumberList volumes;
  // `host add --root`: the host's root is root on the share, and can manage any file. It is off
  // since whoever takes that machine then has the share. Turn it on only for an administrators'
  // machine. There is no gain to measure. See journal/shared-hosts.md.
  bool has_root = false;
  // A user whom the servers' directory does not know gets the groups that the host names.
  // That is `host add --local-users`. It lets accounts work that only the host has; there is no
  // gain to measure. It is off since, while the directory is down, the host is believed about
  // everybody. Turn it on only at a site without LDAP. See journal/shared-hosts.md.
  bool has_local_users = false;
  // `host add --gateway`: it serves NFS, whose clients name files by number. So it may have any
  // inode's outline, and its users are taken to know every name: see journal/nfs-gateway.md.
  bool is_gateway = false;
};

}  // namespace ahead::inline wire

// The servers of a cluster. etcd holds the true membership; each server remembers the newest it
// saw.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "wire/protocol/codec.h"

namespace ahead::server::cluster {

// Counts from 1, and is never used twice, in any group. 0 is nobody.
using ServerId = uint32_t;

struct Member {
  ServerId id = 0;
  std::string address;  // "host:port", for peers
  bool votes = false;   // false until a new or returning server has caught up

  AHEAD_FIELDS(id, address, votes)
};

struct Membership {
  uint64_t version = 0;  // 0: only a server's configuration says so
  ServerId next_id = 1;
  std::vector<Member> members;
  // Ids below `next_id` that are in use in other groups. Every other such id has been removed, and
  // its certificate is refused.
  std::vector<ServerId> foreign;

  const Member* find(ServerId id) const {
    const auto member = std::ranges::find(members, id, &Member::id);
    return member == members.end() ? nullptr : &*member;
  }
  bool votes(ServerId id) const { return find(id) && find(id)->votes; }
  bool was_removed(ServerId id) const {
    return id < next_id && !find(id) && !std::ranges::count(foreign, id);
  }
  // Takes note that other groups have used the ids before this one.
  void skip_to(ServerId id) {
    while (next_id < id) foreign.push_back(next_id++);
  }
  std::vector<ServerId> removed() const {
    std::vector<ServerId> ids;
    for (ServerId id = 1; id < next_id; id++) {
      if (was_removed(id)) ids.push_back(id);
    }
    return ids;
  }
  size_t voters() const { return std::ranges::count(members, true, &Member::votes); }
  size_t majority() const { return voters() / 2 + 1; }

  AHEAD_FIELDS(version, next_id, members)
  AHEAD_ADDED_FIELDS(foreign)
};

}  // namespace ahead::server::cluster

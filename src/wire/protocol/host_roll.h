// Whom a shared host acts for. Its users have files' pages in common, which only the host can take
// from one of them, so `ahead user revoke` waits for the hosts whose roll has that user.
#pragma once

#include <string>
#include <vector>

#include "wire/protocol/codec.h"

namespace ahead::inline wire {

inline constexpr uint32_t kHostRollsVersion = 13;

struct HostUser {
  uint32_t uid = 0;
  // The last generation of name_of_uid() for which the host has ended what this user held.
  uint32_t ended_for = 0;

  bool operator==(const HostUser&) const = default;
  AHEAD_FIELDS(uid, ended_for)
};

// For the root volume, with a host's credentials. It replaces that daemon's roll.
// Reply::revocations has those that bar any of the users, so each revocation is either in the
// answer or finds the roll.
struct TellHostRoll {
  uint64_t daemon = 0;  // the same in each run, and unlike others' that have the same credentials
  std::string machine;  // for a person
  std::vector<HostUser> users;

  AHEAD_FIELDS(daemon, machine, users)
};

// A row of the root volume. The first four are as in the host's certificate.
struct HostRoll {
  std::string name;
  uint64_t serial = 0;
  uint32_t generation = 0;
  Time expires = 0;
  std::string machine;
  std::vector<HostUser> users;

  bool operator==(const HostRoll&) const = default;
  AHEAD_FIELDS(name, serial, generation, expires, machine, users)
};

}  // namespace ahead::inline wire

// The link emulator is the one process that a lab adds to what users run. It carries every link.
#pragma once

#include <optional>

#include "base/fd.h"
#include "tools/lab/lab.h"
#include "wire/protocol/codec.h"

namespace ahead::tools::lab {

// Makes a client's link if it is new, and changes what is given.
struct LinkChange {
  std::string name;    // a client's, or peer_link()
  std::string office;  // links made with the same one share their bandwidth
  std::optional<Time> round_trip;
  std::optional<uint64_t> mbit;
  std::optional<bool> cut_up;
  std::optional<bool> cut_down;

  AHEAD_FIELDS(name, office, round_trip, mbit, cut_up, cut_down)
};

struct LinkState {
  std::vector<std::string> entrances;  // where the client reaches each server, of each site in turn
  Time round_trip = 0;
  uint64_t mbit = 0;
  uint64_t bytes_up = 0;
  uint64_t bytes_down = 0;

  AHEAD_FIELDS(entrances, round_trip, mbit, bytes_up, bytes_down)
};

// Carries the connections that one server opens to another.
std::string peer_link(int dialer, int target);

// Loopback addresses that no other lab has, for as long as `socket` is open.
struct NetworkClaim {
  std::string network;
  Fd socket;  // where the link emulator takes requests
};
Result<NetworkClaim> claim_network();

// Takes the lab down when the process `owner` ends, unless that is 0.
Status start_link_emulator(const Lab& lab, NetworkClaim claim, pid_t owner);

Result<LinkState> change_link(const Lab& lab, const LinkChange& change);

}  // namespace ahead::tools::lab

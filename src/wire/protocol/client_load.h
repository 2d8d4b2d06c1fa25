// What clients cost a server, for `ahead cluster top`.
#pragma once

#include <string>

#include "fs/volume.h"
#include "wire/protocol/batch.h"

namespace ahead::inline wire {

// Running totals.
struct Load {
  Load& operator+=(const Load& more) {
    batches += more.batches, fetches += more.fetches, bytes_in += more.bytes_in;
    bytes_out += more.bytes_out, busy_nanoseconds += more.busy_nanoseconds;
    return *this;
  }

  uint64_t batches = 0, fetches = 0;
  uint64_t bytes_in = 0, bytes_out = 0;  // of messages, before compression
  uint64_t busy_nanoseconds = 0;         // of the sequencer's thread and the readers'

  AHEAD_FIELDS(batches, fetches, bytes_in, bytes_out, busy_nanoseconds)
};

// One connection to one volume, or else the sum of a user's that have closed, from one host.
struct ClientLoad {
  VolumeId volume{};
  uint32_t uid = 0;
  std::string user;         // as the certificate names them
  std::string host;         // the address that it comes from, without the port
  std::string shared_host;  // the name of one that vouches for the user
  bool is_open = false;
  SessionId session{};  // 0 before its Hello, as on a follower
  Time connected_at = 0;
  Load load;

  AHEAD_FIELDS(volume, uid, user, host, shared_host, is_open, session, connected_at, load)
};

}  // namespace ahead::inline wire

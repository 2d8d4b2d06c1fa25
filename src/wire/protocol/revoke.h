#pragma once

#include <string>

#include "wire/protocol/codec.h"

namespace ahead::inline wire {

// Only with a server's credentials, or else EACCES. Once answered it is in the log, from which
// every server learns to refuse these certificates, for good: the one with this serial number or,
// if there is a name, all of that user's from before `generation`.
struct Revoke {
  uint64_t serial = 0;
  std::string name;
  uint32_t generation = 0;

  // A server's serial number is its own small number. All others are random, with 19 digits.
  bool is_of_server() const { return name.empty() && serial <= UINT32_MAX; }

  bool operator==(const Revoke&) const = default;
  AHEAD_FIELDS(serial, name, generation)
};

}  // namespace ahead::inline wire

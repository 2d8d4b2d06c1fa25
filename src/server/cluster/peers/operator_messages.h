// From version 13: which volumes are asleep, who causes the load, and who holds the locks.
#pragma once

#include <string>
#include <vector>

#include "wire/protocol/client_load.h"
#include "wire/protocol/requests.h"

namespace ahead::server::cluster {

// One volume on one server: see volumes/sleep.h.
struct Slumber {
  VolumeId id{};
  uint32_t generation = 0;
  uint64_t applied = 0;   // the last entry in its store
  bool is_ready = false;  // it is awake, and could fall asleep now

  bool operator==(const Slumber&) const = default;
  AHEAD_FIELDS(id, generation, applied, is_ready)
};

struct Slumbers {
  std::vector<Slumber> awake, asleep;
  bool is_alike = false;  // `asleep` is left out, since it is the same as the asker's

  AHEAD_FIELDS(awake, asleep, is_alike)
};

// For the peer port or the control address.
struct AskSlumbers {
  using Answer = Slumbers;
  std::optional<Hash> asleep;       // of the asker's list. Without it, the answer has none
  std::vector<Slumber> put_to_bed;  // these are to fall asleep, if they are still like that

  AHEAD_FIELDS(asleep, put_to_bed)
};

// These two go to a control address with no name.
struct AskClients {
  using Answer = std::vector<ClientLoad>;

  AHEAD_FIELDS()
};

struct HeldLock {
  Ino file{};
  std::string path;  // from its volume's root; empty if it has been removed
  Lock lock;
  uint32_t uid = 0;
  SessionId session{};

  AHEAD_FIELDS(file, path, lock, uid, session)
};

struct HeldLocks {
  std::vector<HeldLock> locks;
  bool has_more = false;  // than one answer holds

  AHEAD_FIELDS(locks, has_more)
};

// About the volumes of which the server is the sequencer.
struct AskLocks {
  using Answer = HeldLocks;
  Ino file{};  // or else all

  AHEAD_FIELDS(file)
};

}  // namespace ahead::server::cluster

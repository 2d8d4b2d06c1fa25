#pragma once

#include <vector>

#include "protocol/messages.h"

namespace ahead {

// What one batch changed, for the change stream.
struct Change {
  struct Touched {
    Ino folder{};  // whose watchers should hear of it
    Ino ino{};
    bool content = false;
  };

  SessionId author{};
  std::vector<Names> names;  // each of Kind::changes
  std::vector<Touched> inodes;
};

}  // namespace ahead

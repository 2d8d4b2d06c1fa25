#pragma once

#include <vector>

#include "wire/protocol/messages.h"

namespace ahead::server {

// What one batch changed, for the change stream. It rides in the log, so every server has it.
struct Change {
  struct Touched {
    Ino folder{};  // whose watchers should hear of it
    Ino ino{};
    bool content = false;

    AHEAD_FIELDS(folder, ino, content)
  };

  SessionId author{};
  std::vector<Names> names;  // each of Kind::changes
  std::vector<Touched> inodes;
  std::vector<ClosedFile> closed;

  AHEAD_FIELDS(author, names, inodes)
  AHEAD_ADDED_FIELDS(closed)
};

}  // namespace ahead::server

// A litmus test. Each of a few actors owns a flag on the share and one on local disk, flips those,
// and looks at the others'. Some one order of all their steps must explain what they saw.
#pragma once

#include <vector>

#include "fs/volume.h"
#include "sim/world.h"

namespace ahead::sim {

struct Trial {
  static constexpr size_t kActors = 3;

  struct Step {
    bool is_local = false;
    bool is_look = false;
    bool is_live = false;  // a local look that nobody can repeat, as at /proc/meminfo
    size_t owner = 0;      // of the flag
    bool is_up = false;    // what it saw, or made the flag
  };

  // Each flag of the share is in one of these folders, which are new, and of different volumes.
  Trial(uint64_t its_number, const std::vector<Ino>& new_folders);
  static std::string name_of(size_t owner) { return concat(owner); }
  void check() const;

  const uint64_t number;
  std::vector<Step> programs[kActors];
  Ino folders[kActors] = {};  // by the flag's owner
  size_t running = kActors;
  // The flag is up while this is odd. It serves as the file's change time, too.
  uint64_t local_flips[kActors] = {};
  // Whatever each name on the share has led to, or was meant to. A stale cache may have any.
  std::vector<Ino> inodes[kActors];
};

}  // namespace ahead::sim

#pragma once

#include <algorithm>
#include <atomic>
#include <string_view>

#include "run/state/keys.h"

namespace ahead::run {

// Time that processes have spent waiting, by reason. Needs no lock.
class Waits {
 public:
  struct Reason {
    // Two at once may mix their texts, which are only shown.
    void note_longest(Time waited, std::string_view by, std::string_view path) {
      longest = waited;
      path.remove_prefix(path.size() - std::min(path.size(), sizeof file - 1));
      program[by.copy(program, sizeof program - 1)] = file[path.copy(file, sizeof file - 1)] = '\0';
    }

    std::atomic<Key> key;
    std::atomic<Time> total;
    char name[64];
    // Its longest wait since an account was last begun.
    std::atomic<Time> longest;
    char program[16], file[152];
  };

  // Reasons are few, and spelled out in the runtime.
  Reason& operator[](std::string_view name) {
    const Key key = hash_text(name);
    for (Reason& reason : reasons) {
      Key known = 0;
      if (reason.key.compare_exchange_strong(known, key)) {
        std::copy_n(name.begin(), std::min(name.size(), sizeof reason.name - 1), reason.name);
      }
      if (known == 0 || known == key) return reason;
    }
    return reasons[0];
  }

  Reason reasons[256];
};

struct Statistics {
  uint64_t checkpoints;
  uint64_t forks_spared;  // checkpoints that found a zygote
  uint64_t peak_undo_bytes;
  Waits waits;
};

}  // namespace ahead::run

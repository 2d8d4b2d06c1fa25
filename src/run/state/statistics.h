#pragma once

#include <algorithm>
#include <atomic>
#include <string_view>

#include "run/state/clone_obstacles.h"
#include "run/state/keys.h"

namespace ahead::run {

inline constexpr std::string_view kWithoutCheckpoint = "a process that cannot be checkpointed";

// Time that processes have spent waiting, by reason. Needs no lock.
class Waits {
 public:
  // Of the file that a call was about. The job's own folders are `other`.
  enum class Place : uint8_t { other, share, local_file, standard_stream };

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
    Place place;
    CloneObstacle obstacle;
    uint64_t process_bytes;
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

// The paths of the share's files that have lately been mapped shared, if the job has --explain.
// Needs no lock, since they are only shown.
class MappedNames {
 public:
  void note(Ino ino, std::string_view path) {
    Entry& entry = entries_[static_cast<uint64_t>(ino) % std::size(entries_)];
    path.remove_prefix(path.size() - std::min(path.size(), sizeof entry.path - 1));
    entry.path[path.copy(entry.path, path.size())] = '\0';
    entry.ino = ino;
  }
  // Empty if it is not known.
  std::string_view find(Ino ino) const {
    const Entry& entry = entries_[static_cast<uint64_t>(ino) % std::size(entries_)];
    return entry.ino == ino ? entry.path : "";
  }

 private:
  struct Entry {
    Ino ino;
    char path[sizeof Waits::Reason::file];
  } entries_[31];
};

struct Statistics {
  uint64_t checkpoints;
  uint64_t forks_spared;  // checkpoints that found a zygote
  uint64_t peak_undo_bytes;
  // What processes have spent on the forks of their checkpoints, and what large ones have then
  // spent on copying pages.
  std::atomic<Time> fork_time, copy_time;
  Waits waits;
  MappedNames mapped_names;
};

}  // namespace ahead::run

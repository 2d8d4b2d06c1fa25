// The names by which the job has come to folders of the share whose parents the user may not list.
// getcwd has no other way to find those. They are only hints, which it checks, so a rollback leaves
// them alone. None is ever replaced, since its successor may have come of a wrong guess.
#pragma once

#include "run/state/containers.h"
#include "run/state/keys.h"

namespace ahead::run {

class UnlistedNames {
 public:
  // Needs no lock, and may say no without cause.
  bool has(Ino folder, std::string_view name) const {
    const Key key = key_of(folder, name);
    return recent_[key % std::size(recent_)] == key;
  }
  // It must be all that its section does under the lock.
  void note(Ino folder, std::string_view name) REQUIRES_JOB_LOCK;
  // The folder's names, newest first, and then nothing. They stay where they are.
  std::string_view recall(Ino folder, size_t which) const REQUIRES_JOB_LOCK;
  size_t count() const { return count_; }

 private:
  struct Name {
    Entry<Name> entry;
    Ino folder{};
    uint8_t length = 0;

    std::string_view text() const { return {reinterpret_cast<const char*>(this + 1), length}; }
  };

  std::atomic<Key> recent_[509];
  size_t bytes_, count_;
  Table<Name> names_;
};

}  // namespace ahead::run

// The names by which the job has come to folders of the share whose parents the user may not list.
// getcwd has no other way to find those. They are only hints, which it checks, so a rollback leaves
// them alone. None is ever replaced, since its successor may have come of a wrong guess.
// It also has some names of files, under their UsedName::key: see runtime/vfs/file_names.h.
//
// Job::last_folder_names is another such table. Nothing can check those, so a rollback marks them.
#pragma once

#include "run/state/containers.h"
#include "run/state/keys.h"

namespace ahead::run {

struct Process;

// Which of its names a file of the share was opened by.
struct UsedName {
  bool operator==(const UsedName&) const = default;

  Key key = 0;         // of the file's inode and that name; 0 if it had none
  uint32_t links = 0;  // how many the file had then
};

class UnlistedNames {
 public:
  // Needs no lock, and may say no without cause.
  bool has(Ino folder, std::string_view name) const {
    return recent_[key_of(folder, Aspect::access) % std::size(recent_)] == key_of(folder, name);
  }
  // It must be all that its section does under the lock.
  void note(Ino folder, std::string_view name, Process* by = nullptr) REQUIRES_JOB_LOCK;
  // The folder's names, newest first, and then nothing. They stay where they are.
  std::string_view recall(Ino folder, size_t which) const REQUIRES_JOB_LOCK;
  // The newest name that no rollback has undone.
  std::string_view last(Ino folder) const REQUIRES_JOB_LOCK;
  void note_rollback(Position confirmed, auto is_undone) REQUIRES_JOB_LOCK {
    for (Name* name = newest_; name && name->at > confirmed; name = name->earlier)
      name->is_undone |= is_undone(name->by, name->at);
    for (std::atomic<Key>& key : recent_) key.store(0, std::memory_order_relaxed);
  }
  size_t count() const { return count_; }

 private:
  struct Name {
    Entry<Name> entry;
    Ino folder{};
    Name* earlier = nullptr;
    Process* by = nullptr;  // only to be compared, since it may have gone
    Position at = 0;
    bool is_undone = false;
    uint8_t length = 0;

    std::string_view text() const { return {reinterpret_cast<const char*>(this + 1), length}; }
  };

  std::atomic<Key> recent_[509];
  size_t bytes_, count_;
  Name* newest_;
  Table<Name> names_;
};

}  // namespace ahead::run

// What a thread has already guessed in the open batch. A batch is checked as one, so a guess that
// repeats one there adds nothing, and a compiler that looks up the same folders for every header
// journals them once.
//
// Both tables are indexed by a hash, but a hit is always confirmed by comparing the whole key:
// anybody who can create files can choose names whose hashes collide.
#pragma once

#include "run/runtime/vfs/leased_reads.h"

namespace ahead::run {

inline GuessBuffer* own_guesses() { return actor().guesses_of(thread().number); }

inline Position guessing_since() {
  const GuessBuffer* guesses = own_guesses();
  return guesses ? guesses->open_since() : 0;
}

// Remembers where in the thread's buffer a guess lies, and compares against that copy.
class GuessMemo {
 public:
  explicit GuessMemo(Key key)
      : slot_(thread().recent_guesses[key % std::size(thread().recent_guesses)]) {}

  bool has(const Guess& guess) const {
    const GuessBuffer* guesses = own_guesses();
    return guesses && guesses->holds(slot_, guess);
  }
  // The guess must be the last that was added to the thread's buffer.
  void note() { slot_ = own_guesses()->newest(); }

 private:
  GuessBuffer::Place& slot_;
};

// The folder, one that the user may search, to which a path without symbolic links has led.
class FolderMemo {
 public:
  FolderMemo(Ino start, std::string_view path)
      : since_(guessing_since() ?: lease_generation()),
        folders_changed_(job().overlay.folders_changed()),
        start_(start),
        path_(path),
        table_(thread().recent_folders),
        slot_(table_.slots[key_of(start, path) % std::size(table_.slots)]) {}

  Ino recall() const {
    const bool matches = is_current() && !actor().must_check_guesses() && slot_.start == start_ &&
                         std::string_view(table_.text + slot_.offset, slot_.length) == path_;
    return matches ? slot_.folder : Ino::none;
  }

  // Every name on the way must have been guessed, or read under a lease, since this was made.
  void note(Ino folder) {
    if (since_ != (guessing_since() ?: lease_generation())) return;
    if (since_ == 0 || path_.size() > sizeof table_.text || recall() == folder) return;
    if (!is_current() || path_.size() > sizeof table_.text - table_.used) {
      std::ranges::fill(table_.slots, Thread::RecentFolders::Slot{});
      table_.since = since_, table_.folders_changed = folders_changed_, table_.used = 0;
    }
    slot_ = {start_, folder, table_.used, static_cast<uint32_t>(path_.size())};
    table_.used += path_.copy(table_.text + table_.used, path_.size());
  }

 private:
  bool is_current() const {
    return since_ != 0 && table_.since == since_ && table_.folders_changed == folders_changed_;
  }

  Position since_;
  uint64_t folders_changed_;
  Ino start_;
  std::string_view path_;
  Thread::RecentFolders& table_;
  Thread::RecentFolders::Slot& slot_;
};

}  // namespace ahead::run

// What a thread has guessed in the open batch. A guess that repeats one there adds nothing, since a
// batch is checked as one.
#pragma once

#include "run/runtime/kernel/program.h"

namespace ahead::run {

inline GuessBuffer* own_guesses() { return actor().guesses_of(thread().number); }

inline Position guessing_since() {
  const GuessBuffer* guesses = own_guesses();
  return guesses ? guesses->open_since() : 0;
}

class GuessMemo {
 public:
  GuessMemo(Key key, uint64_t value)
      : stamp_(mix(key, mix(value, guessing_since()))),
        slot_(thread().recent_guesses[key % std::size(thread().recent_guesses)]) {}

  bool seen() const { return slot_ == stamp_; }
  // The buffer must have been open when this was made.
  void note() { slot_ = stamp_; }

 private:
  uint64_t stamp_;
  uint64_t& slot_;
};

// The folder, one that the user may search, to which a path of plain folders has led.
class FolderMemo {
 public:
  FolderMemo(Ino start, std::string_view path)
      : since_(guessing_since()),
        key_(key_of(start, path)),
        stamp_(mix(key_, mix(since_, job().overlay.folders_changed()))),
        slot_(thread().recent_folders[key_ % std::size(thread().recent_folders)]) {}

  Ino recall() const { return slot_.stamp == stamp_ ? slot_.folder : Ino::none; }
  // Every name on the way must have been guessed since this was made.
  void note(Ino folder) {
    if (since_) slot_ = {stamp_, folder};
  }

 private:
  Position since_;
  Key key_;
  uint64_t stamp_;
  Thread::RecentFolder& slot_;
};

}  // namespace ahead::run

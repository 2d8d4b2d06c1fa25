// A call that guesses with no clone starts over if the guess was wrong, and may then return fewer
// bytes. Nothing would take the rest out of the program's buffer, which it may have zeroed so as to
// get a string. So such a call keeps what it overwrites, and puts back all that it does not return.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

class GuessedBytes {
 public:
  explicit GuessedBytes(std::span<char> buffer) : buffer_(buffer) { thread().guessed_bytes = this; }
  GuessedBytes(const GuessedBytes&) = delete;

  // Before bytes are written anywhere.
  static void before_writing(std::span<char> bytes) {
    if (thread().waits_at_end && thread().guessed_bytes) thread().guessed_bytes->keep(bytes);
  }
  // Gives the call's result, or kRestart. `header` bytes come before those that it counts.
  long finish(long result, size_t header) {
    thread().guessed_bytes = nullptr;
    return overwritten_ == 0 ? result : put_back(result, header);
  }

 private:
  void keep(std::span<char> bytes);
  long put_back(long result, size_t header);

  std::span<char> buffer_;
  size_t overwritten_ = 0;  // from its start
  std::span<char> kept_;    // those bytes as they were, unless memory has run out
};

// Calls `read`, which fills the buffer through a UserBuffer or give_bytes().
long fill_buffer(std::span<char> buffer, auto read, size_t header = 0) {
  GuessedBytes guessed(buffer);
  return guessed.finish(read(), header);
}

}  // namespace ahead::run

#pragma once

#include "run/state/journal.h"

namespace ahead::run {

// A guess in a thread's buffer, and later in a Guesses record. Its name follows it.
struct BufferedGuess {
  Position after;  // the tail of the journal when it was made
  Ino ino;
  uint64_t value;
  Aspect aspect;
  bool from_overlay;
  uint8_t name_length;

  static constexpr size_t bytes_for(size_t name) { return (kFixedBytes + name + 7) & ~size_t{7}; }
  bool undone() const { return ino == Ino::none; }
  size_t bytes() const { return bytes_for(name_length); }
  char* name() { return reinterpret_cast<char*>(this) + kFixedBytes; }
  Guess guess() { return {aspect, ino, {name(), name_length}, value}; }

  static constexpr size_t kFixedBytes = 27;
};

// One thread's guesses gather here until the next batch boundary, so that most take no lock.
class alignas(64) GuessBuffer {
 public:
  // 0 from each batch boundary until the next guess. It tells this buffer and batch from every
  // other.
  Position open_since() const { return open_since_; }

  // Where a guess lies in the buffer: the buffer's `filled_since_`, and then an offset in the low
  // bits. It is good until the buffer is next emptied.
  enum class Place : uint64_t {};
  Place newest() const { return Place{filled_since_ * kBytes + newest_}; }
  // For its thread, without the job's lock: whether this very guess lies there, in the open batch.
  bool holds(Place place, const Guess& guess) const;

  // For its thread, without the job's lock. False if it is closed or full. A batch boundary that
  // comes in between may take the guess all the same, which does no harm.
  bool try_to_add(const Guess& guess, Position after);

  void add(Process& owner, const Guess& guess, bool from_overlay) REQUIRES_JOB_LOCK;
  void close(Process& owner) REQUIRES_JOB_LOCK;
  void free() REQUIRES_JOB_LOCK;

 private:
  static constexpr size_t kBytes = 16 * kKiB;

  bool is_full() const { return used_ + BufferedGuess::bytes_for(kMaxName) > kBytes; }
  void write(const Guess& guess, Position after, bool from_overlay);
  void flush(Process& owner) REQUIRES_JOB_LOCK;

  std::atomic<Position> open_since_ = 0;
  std::atomic<uint32_t> used_ = 0;
  uint32_t newest_ = 0;        // the offset of the last guess
  Position filled_since_ = 0;  // when it was last emptied
  char* bytes_ = nullptr;
};

}  // namespace ahead::run

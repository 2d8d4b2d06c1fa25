#include "run/state/guess_buffer.h"

#include "run/state/job.h"

namespace ahead::run {

void GuessBuffer::write(const Guess& guess, Position after, bool from_overlay) {
  AHEAD_CHECK(guess.name.size() <= kMaxName && !is_full());
  const uint32_t end = used_.load(std::memory_order_relaxed);
  auto* entry = new (bytes_ + end)
      BufferedGuess{after,        guess.ino,    guess.value,
                    guess.aspect, from_overlay, static_cast<uint8_t>(guess.name.size())};
  guess.name.copy(entry->name(), guess.name.size());
  newest_ = end;
  used_ = end + entry->bytes();
}

bool GuessBuffer::holds(Place place, const Guess& guess) const {
  const auto number = static_cast<uint64_t>(place);
  return open_since_ && number / kBytes == filled_since_ &&
         reinterpret_cast<BufferedGuess*>(bytes_ + number % kBytes)->guess() == guess;
}

// A batch boundary closes the buffer and then reads it; we write it and then see whether it is
// open. One of us sees the other.
bool GuessBuffer::try_to_add(const Guess& guess, Position after) {
  if (!open_since_ || is_full()) return false;
  write(guess, after, false);
  return open_since_ != 0;
}

void GuessBuffer::add(Process& owner, const Guess& guess, bool from_overlay) {
  if (!bytes_) bytes_ = static_cast<char*>(job().heap.allocate(kBytes));
  if (!open_since_) {
    used_ = 0;
    open_since_ = filled_since_ = job().journal.tick();
  } else if (is_full()) {
    flush(owner);
    used_ = 0;
    filled_since_ = job().journal.tick();
  }
  write(guess, job().journal.tail(), from_overlay);
}

void GuessBuffer::close(Process& owner) {
  if (open_since_.exchange(0)) flush(owner);
}

void GuessBuffer::flush(Process& owner) {
  const uint32_t used = used_;
  Guesses& record = job().journal.append<Guesses>(&owner, used);
  record.bytes = used;
  memcpy(record.data(), bytes_, used);
}

void GuessBuffer::free() {
  if (bytes_) job().heap.free(bytes_, kBytes);
  bytes_ = nullptr;
}

}  // namespace ahead::run

#include "run/state/copies.h"

namespace ahead::run {
namespace {

uint64_t hash_of(Ino file) { return mix(static_cast<uint64_t>(file), 0); }

}  // namespace

// Files that were made together stay on one page.
size_t Readings::word_of(Ino file) {
  const auto number = static_cast<uint64_t>(file);
  return (number / 2 + mix(number / 1024, 1)) % kWords;
}

uint64_t Readings::bits_of(Ino file) {
  uint64_t bits = 0;
  for (int i = 0; i < 4; i++) bits |= uint64_t{1} << (hash_of(file) >> 6 * i & 63);
  return bits;
}

void Readings::note(Ino file, Position now) {
  std::atomic<uint64_t>& word = words_[word_of(file)];
  const uint64_t bits = bits_of(file);
  if ((word & bits) == bits || (word.fetch_or(bits) & bits) == bits) return;
  // Another reader may have found the bits set already, but `now` is from before that.
  recent_[slot_of(file)] = hash_of(file) >> 32 << 32 | std::min<Position>(now, UINT32_MAX);
}

bool Readings::began_before(Ino file, Position output) const {
  if ((words_[word_of(file)] & bits_of(file)) != bits_of(file)) return false;
  const uint64_t recent = recent_[slot_of(file)];
  return recent >> 32 != hash_of(file) >> 32 || (recent & UINT32_MAX) < output;
}

}  // namespace ahead::run

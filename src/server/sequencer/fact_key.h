#pragma once

#include <absl/hash/hash.h>

#include "server/sequencer/read_times.h"

namespace ahead::server {

// Stands for what one guess is about. A collision costs a wait, and never an answer. It is also the
// ReadTimes::Fact of that inode or name, with the aspect in two bits that ReadTimes ignores.
enum class FactKey : uint64_t {};

inline constexpr int kAspectShift = 30;
static_assert(kReadTimeBuckets <= uint64_t{1} << kAspectShift);

inline FactKey fact_key(Ino ino, Aspect aspect, std::string_view name = {}) {
  const auto fact = static_cast<uint64_t>(ReadTimes::fact_of(ino, name));
  return FactKey{(fact & ~(uint64_t{3} << kAspectShift)) ^ uint64_t(aspect) << kAspectShift};
}
inline FactKey fact_key(const Guess& guess) {
  return fact_key(guess.ino, guess.aspect, guess.name);
}
// For an aspect of an inode or a name, and not for kFreeSpace.
inline Aspect aspect_of(FactKey key) { return Aspect(uint64_t(key) >> kAspectShift & 3); }
// Who holds the flock and fcntl locks on a file.
inline FactKey fact_key_of_locks(Ino ino) { return FactKey{absl::HashOf(ino)}; }
inline constexpr FactKey kEveryFact{};

}  // namespace ahead::server

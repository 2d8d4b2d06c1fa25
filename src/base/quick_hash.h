// Freestanding.
#pragma once

#include <cstdint>
#include <string_view>

namespace ahead::inline base {

// These hashes only pick a slot, or say what may depend on what. They can be made to collide, so
// whatever decides an answer must compare the keys themselves.
constexpr uint64_t mix(uint64_t a, uint64_t b) {
  const auto product = __uint128_t{a ^ 0x9e3779b97f4a7c15} * (b ^ 0xd1b54a32d192ed03);
  // The operands are folded in, so that one that zeroes the product does not erase the other.
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64) ^ a ^ b;
}

inline uint64_t hash_text(std::string_view text, uint64_t seed = 0) {
  uint64_t hash = mix(seed, text.size());
  for (; text.size() >= 8; text.remove_prefix(8)) {
    uint64_t word;
    __builtin_memcpy(&word, text.data(), 8);
    hash = mix(hash, word);
  }
  uint64_t rest = 0;
  for (const char c : text) rest = rest << 8 | static_cast<uint8_t>(c);
  return mix(hash, rest);
}

}  // namespace ahead::inline base

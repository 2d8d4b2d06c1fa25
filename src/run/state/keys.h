// How the journal names moments and things. Freestanding.
#pragma once

#include <cstring>
#include <string_view>

#include "fs/rules.h"

namespace ahead::run {

// A place in a job's journal. Positions only rise; 0 is before the first.
using Position = uint64_t;

// Names something that one process can affect and another depend on: a fact about the share, or
// an object in the job's memory. 0 names nothing.
using Key = uint64_t;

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

inline Key key_of(Ino folder, std::string_view name) {
  return hash_text(name, static_cast<uint64_t>(folder));
}

constexpr Key key_of(Ino ino, Aspect aspect) {
  return mix(static_cast<uint64_t>(ino), static_cast<uint64_t>(aspect));
}

// Not a fact that is guessed, but one that can be contended.
constexpr Key key_of_locks(Ino ino) { return mix(static_cast<uint64_t>(ino), UINT8_MAX); }

// Nor is this: the times of the job's unconfirmed changes, which the sequencer keeps moving on.
inline Key key_of_own_times() { return key_of_locks(Ino::none); }

inline Key key_of(const Guess& guess) {
  return guess.aspect == Aspect::name ? key_of(guess.ino, guess.name)
                                      : key_of(guess.ino, guess.aspect);
}

// Calls `visit` with the key of every fact that a planned mutation changes.
void for_each_changed_fact(const Mutation& mutation, const Plan& plan, auto visit) {
  if (plan.sets_name) visit(key_of(mutation.folder, mutation.name));
  if (plan.sets_to_name) visit(key_of(mutation.to_folder, mutation.to_name));
  for (int i = 0; i < plan.touch_count; i++) {
    const Touch& touch = plan.touches[i];
    const bool created = touch.role == Touch::Role::created;
    visit(key_of(touch.ino, Aspect::attributes));
    if (created || touch.changes_access) visit(key_of(touch.ino, Aspect::access));
    if (created || touch.role == Touch::Role::folder || mutation.changes_bytes()) {
      visit(key_of(touch.ino, Aspect::content));
    }
    if (touch.parent != Ino::none) visit(key_of(touch.ino, ".."));
  }
}

}  // namespace ahead::run

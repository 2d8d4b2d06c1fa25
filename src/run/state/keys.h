// How the journal names moments and things. Freestanding.
#pragma once

#include <cstring>
#include <string_view>

#include "base/quick_hash.h"
#include "fs/rules.h"

namespace ahead::run {

// A place in a job's journal. Positions only rise; 0 is before the first.
using Position = uint64_t;

// Names something that one process can affect and another depend on: a fact about the share, or
// an object in the job's memory. 0 names nothing.
using Key = uint64_t;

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

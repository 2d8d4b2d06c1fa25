// Turns the records between two cuts into the steps of a batch.
#pragma once

#include <string>
#include <unordered_set>
#include <vector>

#include "run/state/job.h"

namespace ahead::run {

// A guess or a change, in the journal.
struct Claim {
  Position at = 0;
  Process* process = nullptr;
  BufferedGuess* guess = nullptr;
  Change* change = nullptr;
};

struct Stretch {
  Record* after;  // the cut before
  Record* cut;
};

// Every claim that stands, in the order made.
std::vector<Claim> claims_in(const Stretch& stretch);
// One for each step: a guess that repeats an earlier one is left out, since a batch is checked as
// one.
std::vector<Claim> steps_of(std::vector<Claim> claims, const BufferedGuess* spoiled);
// The guess `spoiled`, if any, is sent with a wrong value, and the `dead` files without their
// bytes.
std::string encode_steps(const std::vector<Claim>& steps, const BufferedGuess* spoiled,
                         const std::unordered_set<Ino>& dead);

}  // namespace ahead::run

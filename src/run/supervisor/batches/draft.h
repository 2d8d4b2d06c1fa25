// Turns the records between two boundaries into the steps of a batch.
#pragma once

#include <string>
#include <unordered_set>
#include <vector>

#include "run/state/job.h"

namespace ahead::run {

// A guess or a change, in the journal.
struct JournalStep {
  Position at = 0;
  Process* process = nullptr;
  BufferedGuess* guess = nullptr;
  Change* change = nullptr;
};

struct BatchRange {
  Record* after;  // the boundary before
  Record* boundary;
};

// Every step that stands, in the order made.
std::vector<JournalStep> steps_in(const BatchRange& range);
// One for each step: a guess that repeats an earlier one is left out, since a batch is checked as
// one.
std::vector<JournalStep> without_repeats(std::vector<JournalStep> all_steps,
                                         const BufferedGuess* spoiled);
// The guess `spoiled`, if any, is sent with a wrong value, and the `dead` files without their
// bytes.
std::string encode_steps(const std::vector<JournalStep>& steps, const BufferedGuess* spoiled,
                         const std::unordered_set<Ino>& dead, bool is_dated);

}  // namespace ahead::run

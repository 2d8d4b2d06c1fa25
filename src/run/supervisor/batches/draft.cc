#include "run/supervisor/batches/draft.h"

#include <algorithm>
#include <bit>

#include "run/state/probes.h"
#include "run/supervisor/start/region.h"
#include "wire/protocol/steps.h"

namespace ahead::run {
namespace {

// A set of guesses that never grows.
class Seen {
 public:
  explicit Seen(size_t most) : slots_(std::bit_ceil(2 * most + 1)) {}

  // False if it was there already. A version that the overlay predicted and the same version from
  // the cache are two guesses, since they lie on either side of a change and one must be wrong.
  bool add(BufferedGuess& added) {
    const Guess guess = added.guess();
    for (size_t i = mix(key_of(guess), guess.value);; i++) {
      BufferedGuess*& slot = slots_[i & (slots_.size() - 1)];
      if (!slot) {
        slot = &added;
        return true;
      }
      if (slot->guess() == guess && slot->from_overlay == added.from_overlay) return false;
    }
  }

 private:
  std::vector<BufferedGuess*> slots_;
};

// Gives the file the same size and versions, which later guesses may have named.
Mutation hollow(Mutation mutation) {
  if (mutation.verb != Verb::write || mutation.is_append() || mutation.data.empty())
    return mutation;
  probe::write_left_out(mutation.ino, mutation.data);
  mutation.offset += mutation.data.size() - 1;
  static constexpr char kZero = 0;
  mutation.data = {&kZero, 1};
  return mutation;
}

}  // namespace

std::vector<JournalStep> steps_in(const BatchRange& range) {
  std::vector<JournalStep> all_steps;
  for_each_record(*range.after, *range.boundary, [&](Record& record) {
    if (auto* change = record.as<Change>())
      all_steps.push_back({record.at, record.process, nullptr, change});
    if (auto* guesses = record.as<Guesses>()) {
      guesses->for_each([&](BufferedGuess& guess) {
        if (!guess.undone()) all_steps.push_back({guess.after, record.process, &guess});
      });
    }
  });
  // A guess is always filed later than the change that it was made after, so ties keep their order.
  if (!std::ranges::is_sorted(all_steps, {}, &JournalStep::at))
    std::ranges::stable_sort(all_steps, {}, &JournalStep::at);
  return all_steps;
}

std::vector<JournalStep> without_repeats(std::vector<JournalStep> all_steps,
                                         const BufferedGuess* spoiled) {
  Seen seen(all_steps.size());
  std::erase_if(all_steps, [&](const JournalStep& step) {
    if (!step.guess || step.guess == spoiled) return false;
    return !seen.add(*step.guess);
  });
  return all_steps;
}

std::string encode_steps(const std::vector<JournalStep>& steps, const BufferedGuess* spoiled,
                         const std::unordered_set<Ino>& dead, bool is_dated) {
  constexpr size_t kUsualStepBytes = 32;
  size_t bytes = 0;
  for (const JournalStep& step : steps)
    bytes += kUsualStepBytes + (step.change ? step.change->mutation.data.size() : 0);
  StepWriter writer;
  writer.reserve(bytes);
  for (const JournalStep& step : steps) {
    if (step.change) {
      Mutation mutation = step.change->mutation;
      if (is_dated && step.change->is_undated) mutation.flags |= Mutation::kUndated;
      writer.add(dead.contains(mutation.ino) ? hollow(mutation) : mutation);
    } else {
      Guess guess = step.guess->guess();
      if (step.guess == spoiled) guess.value += uint64_t{1} << 55;
      writer.add(guess);
    }
  }
  return std::move(writer).finish();
}

}  // namespace ahead::run

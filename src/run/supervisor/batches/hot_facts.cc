#include "run/supervisor/batches/hot_facts.h"
#include "fs/free_space.h"

#include <algorithm>
#include <span>

namespace ahead::run {
namespace {

constexpr uint32_t kLeastUsers = 3;
constexpr size_t kSampleOfABatch = 8 * kMaxWarnedFacts;
constexpr size_t kMostCounted = 32 * kMaxWarnedFacts;

}  // namespace

void HotFacts::count(const std::vector<JournalStep>& steps) {
  for (const JournalStep& step : std::span(steps).last(std::min(steps.size(), kSampleOfABatch))) {
    if (!step.guess || step.guess->from_overlay || step.guess->aspect == kFreeSpace) continue;
    if (facts_.size() >= kMostCounted) fade();
    const Guess guess = step.guess->guess();
    Fact& fact = facts_[key_of(guess)];
    if (std::exchange(fact.last_user, step.process->pid) == step.process->pid) continue;
    if (++fact.users == kLeastUsers)
      fact.subject = {guess.aspect, guess.ino, std::string(guess.name)};
  }
}

void HotFacts::fade() {
  for (auto& [key, fact] : facts_) fact.users /= 2;
  std::erase_if(facts_, [](const auto& entry) { return entry.second.users == 0; });
}

std::vector<Subject> HotFacts::choose() const {
  std::vector<const Fact*> hot;
  for (const auto& [key, fact] : facts_) {
    if (fact.users >= kLeastUsers) hot.push_back(&fact);
  }
  if (hot.size() > kMaxWarnedFacts) {
    std::ranges::nth_element(hot, hot.begin() + kMaxWarnedFacts, std::greater(), &Fact::users);
    hot.resize(kMaxWarnedFacts);
  }
  std::vector<Subject> chosen;
  chosen.reserve(hot.size());
  for (const Fact* fact : hot) chosen.push_back(fact->subject);
  std::ranges::sort(chosen);
  return chosen;
}

}  // namespace ahead::run

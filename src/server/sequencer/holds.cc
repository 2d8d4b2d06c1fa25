#include "server/sequencer/holds.h"

#include "wire/protocol/steps.h"

namespace ahead::server {
namespace {

constexpr std::chrono::nanoseconds kWritersTurn(Holds::kLongestHold);
constexpr size_t kMostFacts = 1 << 20;

}  // namespace

void Holds::set_clock(Clock::time_point now) {
  now_ = now;
  if (next_due() <= now) {
    while (next_due() <= now) awaited_.pop();
    wake_(this);
  }
  if (facts_.empty() || now < next_sweep_) return;
  next_sweep_ = now + std::chrono::seconds(1);
  absl::erase_if(facts_, [&](const auto& item) {
    return std::max(item.second.until, item.second.wanted_until) < now;
  });
}

Clock::time_point Holds::next_due() const {
  return awaited_.empty() ? Moment::max() : awaited_.top();
}

Time Holds::grant(const Batch& batch, std::span<const Ino> passed_through) {
  const Time length = std::clamp<Time>(batch.hold, 0, kLongestHold);
  if (length == 0 || facts_.size() > kMostFacts) return 0;
  std::vector<FactKey> keys;
  for (const Ino folder : passed_through) keys.push_back(fact_key(folder, Aspect::access));
  Ino searched{};
  for (StepReader reader(batch.steps); const Step* step = reader.next();) {
    const Guess* const guess = std::get_if<Guess>(step);
    if (!guess) continue;
    if (guess->aspect == Aspect::name && std::exchange(searched, guess->ino) != guess->ino)
      keys.push_back(fact_key(guess->ino, Aspect::access));
    keys.push_back(fact_key(guess->ino, guess->aspect, guess->name));
  }
  const auto is_wanted = [&](FactKey key) {
    const auto found = facts_.find(key);
    return found != facts_.end() && found->second.wanted_until > now_;
  };
  if (std::ranges::any_of(keys, is_wanted)) return 0;

  const Moment until = now_ + std::chrono::nanoseconds(length);
  for (const FactKey key : keys) {
    Fact& fact = facts_[key];
    if (std::exchange(fact.holder, batch.stream) != batch.stream) fact.others_until = fact.until;
    fact.until = std::max(fact.until, until);
  }
  latest_ = std::max(latest_, until);
  return length;
}

const void* Holds::admit(StreamId writer, const std::vector<FactKey>& changes) {
  Moment free;
  for (const FactKey key : changes) {
    const auto found = facts_.find(key);
    if (found == facts_.end()) continue;
    const Fact& fact = found->second;
    free = std::max(free, fact.holder == writer ? fact.others_until : fact.until);
  }
  if (free <= now_) return nullptr;
  for (const FactKey key : changes) facts_[key].wanted_until = free + kWritersTurn;
  awaited_.push(free);
  return this;
}

}  // namespace ahead::server

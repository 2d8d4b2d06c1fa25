#include "server/sequencer/stamps/step_digest.h"

#include <utility>

#include "fs/free_space.h"

namespace ahead::server {

bool may_stand_for(const FolderStamp& stamp, const Guess& guess) {
  return guess.aspect == Aspect::name ? guess.ino == stamp.folder : guess.aspect != kFreeSpace;
}

void StepDigest::before(const Batch& batch, uint32_t index, const StepReader& reader) {
  if (index > 0 && facts.size() == index && !batch.stamps->of_step(index))
    landings.push_back({index, reader.place()});
}

void StepDigest::add(const Batch& batch, uint32_t index, const Guess& guess) {
  if (!may_stand_for(*batch.stamps->of_step(index), guess)) return;
  if (!std::exchange(steps, batch.steps.data()))
    facts.reserve(std::min(batch.stamps->numbers.size(), batch.steps.size() / 3));
  facts.resize(index);
  facts.push_back(fact_key(guess));
}

StepWalk::StepWalk(const Batch& batch, const StepDigest* digest) : reader_(batch.steps) {
  static const StepDigest empty;
  digest_ = digest && digest->steps == batch.steps.data() ? digest : &empty;
}

const Step* StepWalk::at(uint32_t step) {
  const auto& landings = digest_->landings;
  for (; landing_ < landings.size() && landings[landing_].step <= step; landing_++) {
    if (landings[landing_].step <= next_) continue;
    reader_.go_to(landings[landing_].place);
    next_ = landings[landing_].step;
  }
  for (; next_ < step; next_++) reader_.next();
  next_++;
  return reader_.next();
}

const Mutation* StepWalk::next_mutation() {
  for (;;) {
    uint32_t index = next_;
    while (fact_of(index)) index++;
    const Step* const step = at(index);
    if (!step) return nullptr;
    if (const auto* mutation = std::get_if<Mutation>(step)) return mutation;
  }
}

}  // namespace ahead::server

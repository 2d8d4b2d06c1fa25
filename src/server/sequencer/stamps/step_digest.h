// Nine steps in ten of a build are guesses that a stamp will pass. A connection's thread decodes
// each batch anyway, so it notes all that the sequencer needs of those, and where the other steps
// begin. The sequencer's thread then decodes only the others. See journal/server-costs.md.
#pragma once

#include <vector>

#include "server/sequencer/fact_key.h"
#include "wire/protocol/steps.h"

namespace ahead::server {

// As far as the guess itself shows.
bool may_stand_for(const FolderStamp& stamp, const Guess& guess);

struct StepDigest {
  struct Landing {
    uint32_t step = 0;
    StepReader::Place place;
  };

  // Before `reader` reads each step, or finds the end.
  void before(const Batch& batch, uint32_t index, const StepReader& reader);
  // For a guess about this volume that has a stamp.
  void add(const Batch& batch, uint32_t index, const Guess& guess);

  // Nothing unless it is such a guess.
  std::optional<FactKey> fact_of(uint32_t step) const {
    return step < facts.size() && facts[step] != kEveryFact ? std::optional(facts[step])
                                                            : std::nullopt;
  }
  size_t bytes() const {
    return facts.capacity() * sizeof facts[0] + landings.capacity() * sizeof landings[0];
  }

  const char* steps = nullptr;    // of the batch that it describes
  std::vector<FactKey> facts;     // by step
  std::vector<Landing> landings;  // after each run of such guesses
};

// Reads a batch's steps, and leaps over those that are not asked for where a digest lets it.
class StepWalk {
 public:
  // The digest may be null, or of another batch.
  StepWalk(const Batch& batch, const StepDigest* digest);

  std::optional<FactKey> fact_of(uint32_t step) const { return digest_->fact_of(step); }
  // Steps are asked for in rising order. Null at the end, and at malformed input.
  const Step* at(uint32_t step);
  const Step* next() { return at(next_); }
  const Mutation* next_mutation();
  bool malformed() const { return reader_.malformed(); }

 private:
  const StepDigest* digest_;
  StepReader reader_;
  uint32_t next_ = 0;  // the step that `reader_` is at
  size_t landing_ = 0;
};

}  // namespace ahead::server

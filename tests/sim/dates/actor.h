// One actor of a trial: a model of a job that follows the rules in
// docs/internals/dates-and-holds.md, or of a plain program that waits at each step.
#pragma once

#include "sim/dates/office.h"
#include "sim/dates/trial.h"

namespace ahead::sim {

class Actor {
 public:
  // It uses a few numbers from `first_number` on, for its stream and its files.
  Actor(Office& client, Trial& trial, size_t me, uint64_t first_number);
  static constexpr uint64_t kNumbers = 16;

 private:
  void begin_batch();
  bool look_under_lease();
  void run_ahead();
  void take_look(size_t index);
  void run_behind_barrier();
  void send();
  void judge(const Verdict& verdict, Time sent);
  void make_effect(Time held_until);
  bool looks_still_hold(size_t from, size_t to) const;
  void pause_then(Event next);

  Office& client_;
  Trial& trial_;
  const size_t me_;
  std::vector<Trial::Step>& program_;
  const uint64_t first_number_;
  const bool waits_ = percent(35);
  const bool raises_barriers_ = percent(50);  // for what follows an effect; or else it opens checks
  const Time pace_ = one_of({kMillisecond, 10 * kMillisecond, 40 * kMillisecond});
  RemoteClock sequencer_clock_;
  Ino cached_[Trial::kActors] = {};
  uint64_t last_id_ = 0;

  // The batch has the steps from `begin_` to `end_`. A local change among them is its effect.
  size_t begin_ = 0, end_ = 0;
  std::optional<size_t> effect_;
  Date date_;
  // The next batch, which has run ahead to `behind_end_` and is not sent until that effect is made.
  size_t behind_end_ = 0;
  Date behind_date_;
  std::vector<uint64_t> flips_seen_;  // by each local look
  std::vector<Ino> guessed_;          // by each look at the share
};

}  // namespace ahead::sim

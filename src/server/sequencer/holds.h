// Keeps a batch's guesses true for a moment after it has passed.
//
// A job makes its effects on local disk only once it has the verdict. If it raised a flag there and
// then guessed that a colleague's flag on the share was down, the colleague could raise hers and
// find the job's down, all while the verdict is on its way. So such a batch asks for a *hold*:
// other streams' changes to what it has guessed wait for about a round trip. The job makes sure by
// its own clock that it was in time, and otherwise has its guesses checked again.
//
// A hold is short, is never renewed past a waiting writer, and needs no release, so a client that
// is cut off delays a writer once, by at most kLongestHold. Holds are in memory only, and a new
// sequencer changes nothing for that long.
#pragma once

#include <queue>

#include "server/sequencer/spanning/read_locks.h"

namespace ahead::server {

class Holds {
 public:
  // Long enough for a link of 250 ms. Over a slower one, each turn takes a round trip.
  static constexpr Time kLongestHold = 350 * kMillisecond;

  explicit Holds(ReadLocks::Wake wake) : wake_(std::move(wake)) {}

  void set_clock(Clock::time_point now);
  Clock::time_point next_due() const;

  // For a batch that has passed. Returns for how long its guesses are held, which may be 0.
  // `passed_through` are the folders whose modes let its user get to them.
  Time grant(const Batch& batch, std::span<const Ino> passed_through);
  bool any() const { return now_ < latest_; }
  // Null if the stream may change these facts now, and otherwise the obstacle to wait for.
  const void* admit(StreamId writer, const std::vector<FactKey>& changes);

 private:
  using Moment = Clock::time_point;
  struct Fact {
    Moment until, others_until;  // the second is for all streams but `holder`
    StreamId holder{};
    Moment wanted_until;  // by a writer, so that it is not held again
  };

  const ReadLocks::Wake wake_;
  Moment now_, latest_, next_sweep_;
  absl::flat_hash_map<FactKey, Fact> facts_;
  std::priority_queue<Moment, std::vector<Moment>, std::greater<>> awaited_;
};

}  // namespace ahead::server

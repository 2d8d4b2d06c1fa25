// The supervisor's door to everything outside the job but the share: streams and local disks. The
// rule for using it is in run/state/effects.h, and the releaser applies it.
#pragma once

#include <functional>
#include <span>

#include "run/supervisor/output/local_effects.h"
#include "run/supervisor/output/reserves.h"
#include "run/supervisor/output/spool.h"
#include "run/supervisor/output/streams.h"

namespace ahead::run {

class Outside {
 public:
  Outside(std::vector<ReservePlace> places, std::string spool_folder, OutputLoss& loss)
      : loss_(loss),
        reserves_(std::move(places)),
        streams_(reserves_, loss),
        spool_(std::move(spool_folder)) {}

  // These are called on the releaser's thread, in the journal's order, without the job's lock. The
  // first two return 0 or an errno.

  // Before any of a group is made: whether its testable effects will all work.
  int test(std::span<Output* const> group);
  // If the first of a group fails, it must have changed nothing.
  int make(Output& output);
  // An effect has failed that had passed its test, or had room reserved.
  [[noreturn]] void lose(Output& output, int error);
  // Ends a run of calls to make(), which may have gathered several writes into one.
  void flush();
  // Everything up to this position has been made. Calls `done`, on any thread, once the streams
  // that were full have taken their part of it too.
  void when_drained(Position position, std::function<void()> done);
  // Waits until what was written to streams on the share has been saved.
  void save_to_share() { streams_.save_to_share(); }

  // These are for the main thread.
  Reserves& reserves() { return reserves_; }
  OutsideReaders& readers() { return local_.readers(); }
  Spool& spool() { return spool_; }

 private:
  OutputLoss& loss_;
  Reserves reserves_;
  Streams streams_;
  LocalEffects local_;
  Spool spool_;
};

// What an effect was made on, for a message.
std::string describe_target(Output& output);

}  // namespace ahead::run

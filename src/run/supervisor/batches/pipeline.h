// The job's batches, from their boundary to their verdict. They are pipelined, each passes whole or
// not at all, and after a failure whatever survives the rollback is sent again.
#pragma once

#include <deque>
#include <random>

#include "run/supervisor/account.h"
#include "run/supervisor/batches/contention.h"
#include "run/supervisor/output/releaser.h"
#include "run/supervisor/undo/checkpoints.h"
#include "wire/local/cache_view.h"
#include "wire/protocol/batch.h"

namespace ahead::run {

class Pipeline {
 public:
  struct Parts {
    StreamId stream;
    double chaos;
    CacheView cache;
    Checkpoints& checkpoints;
    Releaser& releaser;
    Account& account;
    std::function<void(Batch)> send;
  };

  // `first_boundary` opens the journal.
  Pipeline(Parts parts, Record& first_boundary)
      : parts_(std::move(parts)), last_boundary_(&first_boundary) {}

  // Takes on the batches up to this cut, which is the newest.
  void admit(Position boundary);
  void judge(const Verdict& verdict, Time round_trip);
  // Sends the batches whose gates have opened, and passes the leading ones that need nothing more
  // of the server.
  void advance();
  void cool(Time now) { contention_.cool(now); }

  Position last_boundary() const { return last_boundary_->at; }
  uint64_t open_guesses() const;

 private:
  struct Pending {
    BatchRange range;
    uint64_t id = 0;  // 0 if it has no steps, or is not on its way
    bool may_be_spoiled = true;
    std::optional<Gate> gate;  // once it is next to be sent
    bool passed = false;
    uint64_t guesses = 0;
    const BufferedGuess* spoiled = nullptr;
    Verdict verdict;
    Account::Flight flight;
  };

  void collect(Position boundary);
  void send_ready();
  void send(Pending& batch);
  const BufferedGuess* choose_to_spoil(const std::vector<JournalStep>& all_steps);
  void confirm_passed();
  void confirm(const Pending& batch);
  void fail(const Pending& batch, const Verdict& verdict, Time round_trip);

  Parts parts_;
  Record* last_boundary_;
  std::deque<Pending> pending_;
  size_t sent_ = 0;  // of those
  uint64_t last_id_ = 0;
  uint64_t unanswered_id_ = 0;  // the last one sent, until it is answered
  Contention contention_;
  std::mt19937_64 random_{std::random_device()()};
};

}  // namespace ahead::run

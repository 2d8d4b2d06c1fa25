// The read locks that this volume has granted to the sequencers of other volumes.
//
// A batch that is judged elsewhere has had its guesses about this volume checked here. They must
// stay true until it has been saved there, or two clients that each write one volume and then read
// the other could both miss. So a batch of ours that would change a locked fact waits, usually for
// the few milliseconds of the other volume's commit.
//
// Nobody waits for a lock while holding one, so there is no deadlock: a writer that has to wait
// gives up its own locks elsewhere. It *claims* the facts instead, and a check by a younger batch
// that meets a claim is refused and tried again. The oldest batch therefore always gets through,
// however many keep reading the header that it writes.
//
// Locks are in memory, and cost no log entry. If their holder's connection is lost, or this volume
// gets a new sequencer, the locks are *recalled*: the other volume's sequencer, whoever that now
// is, is asked to say when no batch counts on them. Only if that volume gives no sign of life, or
// has had the question and cannot save its log, for
// kReadLockLapseNanoseconds are they dropped unasked, so that a group that is down stops nobody
// else. A holder judges no batch unless it has been heard here far more lately than that.
#pragma once

#include "server/sequencer/reservations.h"
#include "server/sequencer/spanning/neighbours.h"

namespace ahead::server {

struct LockedFacts {
  uint32_t uid = 0;
  std::vector<FactKey> facts;
};

// A connection from another volume's sequencer. Its owner sets `respond`, and touches nothing else.
struct Asker {
  Respond respond;
  VolumeId volume{};
  Time heard = 0;
  Time sent = 0;           // the latest message that has been heard, by its own clock
  bool dismissed = false;  // it gets no more locks or answers
  uint64_t recall = 0;     // our question
  Time recalled = 0;
  bool inherited = false;  // it stands for whatever an earlier sequencer granted to that volume
  absl::flat_hash_map<uint64_t, LockedFacts> locks;  // by question
};

class ReadLocks {
 public:
  using Dismiss = std::function<void(Asker&)>;

  ReadLocks(StateCache& state, Neighbours& neighbours, Reservations& reservations, Dismiss dismiss)
      : state_(state),
        neighbours_(neighbours),
        reservations_(reservations),
        dismiss_(std::move(dismiss)) {}

  // For a new sequencer: until they have been recalled, its predecessors' locks cover everything.
  void inherit();

  // False if an older batch is waiting to change one of the facts, or the user has too many
  // locked already. It may keep a change of state.
  bool grant(const std::shared_ptr<Asker>& asker, uint64_t question, LockedFacts wanted,
             Seniority seniority);
  void release(Asker& asker, uint64_t question);
  // Its connection has closed.
  void lose(const std::shared_ptr<Asker>& asker);
  void tick();

 private:
  void recall(const std::shared_ptr<Asker>& asker);
  void drop(const std::shared_ptr<Asker>& asker);
  void unlock(const LockedFacts& locks);

  StateCache& state_;
  Neighbours& neighbours_;
  Reservations& reservations_;
  const Dismiss dismiss_;
  std::vector<std::shared_ptr<Asker>> askers_;    // that have been granted a lock, until dropped
  absl::flat_hash_map<uint32_t, size_t> counts_;  // by uid
};

}  // namespace ahead::server

// What the sequencer of one volume asks that of another, so that a job can use both. See
// docs/internals/ordering.md. Only servers may send these.
#pragma once

#include "wire/protocol/batch.h"
#include "wire/protocol/facts.h"

namespace ahead::inline wire {

// Judges a batch's guesses about this volume, for its user. If they are right, nothing may make
// them wrong until the asker releases the question: it holds a read lock on each.
struct CheckGuesses {
  Identity user;
  SessionId session{};
  Batch batch;                        // without a mutation
  std::vector<SignedHandle> handles;  // that the asker has verified; their signatures are unused
  Time waiting_since = 0;             // by the time of day. An older batch goes before a younger.

  AHEAD_FIELDS(user, session, batch, handles, waiting_since)
};

// Answered once that batch of this volume has been judged, and if it passed, has been saved.
struct AwaitBatch {
  uint32_t uid = 0;
  SessionId session{};
  StreamId stream{};
  uint64_t id = 0;
  uint32_t attempt = 0;

  AHEAD_FIELDS(uid, session, stream, id, attempt)
};

// The asker has lost track of the read locks that it, or an earlier sequencer of its volume, gave
// to this one. Answered once no batch counts on any of them.
struct RecallLocks {
  AHEAD_FIELDS()
};

// Answered at once.
struct Probe {
  AHEAD_FIELDS()
};

struct VolumeQuestion {
  using Body = std::variant<CheckGuesses, AwaitBatch, RecallLocks, Probe>;

  uint64_t id = 0;  // unique in the asker's term of office. 0 is for a heartbeat, which is a Probe.
  Body body;

  AHEAD_FIELDS(id, body)
};

// All that one pass of a sequencer's loop has to say to another volume. It needs no Hello.
struct FromVolume {
  VolumeId volume{};
  Time sent = 0;  // by the sender's steady clock
  std::vector<VolumeQuestion> questions;
  std::vector<uint64_t> releases;

  AHEAD_FIELDS(volume, sent, questions, releases)
};

}  // namespace ahead::inline wire

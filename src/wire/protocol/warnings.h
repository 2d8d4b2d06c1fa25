// A job that keeps guessing facts which colleagues keep changing may ask to be *warned* of changes
// to them, so that it need not be rolled back for each. That is only scheduling: every guess is
// still checked. See docs/internals/warnings.md.
//
// These messages pass between a job and its daemon, and between that and each volume's sequencer.
#pragma once

#include "fs/guess.h"
#include "wire/protocol/batch.h"
#include "wire/protocol/facts.h"
#include "wire/protocol/version.h"

namespace ahead::inline wire {

inline constexpr size_t kMaxWarnedFacts = 1024;  // of one job; any further ones are ignored
// A writer waits for this long at most until every warned job has sent its Mark.
inline constexpr Time kLongestWarning = 350 * kMillisecond;

// What a guess is about, without the value.
struct Subject {
  auto operator<=>(const Subject&) const = default;

  Aspect aspect{};
  Ino ino{};
  std::string name;

  AHEAD_FIELDS(aspect, ino, name)
};

// Replaces the stream's last one, and lasts as long as the stream and its connection. Unanswered.
struct AskWarnings {
  StreamId stream{};
  std::vector<Subject> facts;

  AHEAD_FIELDS(stream, facts)
};

// Another client's batch has been set aside, and will change these facts if it passes.
struct Warning {
  StreamId stream{};
  uint64_t id = 0;
  // Of those that were asked for. With a name come the facts of the inode that is to lose it.
  std::vector<Subject> facts;
  // Folders whose attributes are among `facts`, as they are expected to be afterwards. Another
  // change may yet give that version other times, so a guess that has used one of these must not be
  // sent until WarningEnd::came_true.
  std::vector<Inode> foretold;

  AHEAD_FIELDS(stream, id, facts, foretold)
};

// Answers a Warning: no batch of the stream after the one with the id `after` has the old values.
struct Mark {
  StreamId stream{};
  uint64_t warning = 0;
  uint64_t after = 0;  // 0 if all its batches have had their verdicts

  AHEAD_FIELDS(stream, warning, after)
};

// The batch has been saved, or has not passed. A job gets exactly one for each Warning, also when
// the connection is lost, and by then the cache has the `facts`.
struct WarningEnd {
  StreamId stream{};
  uint64_t warning = 0;
  bool came_true = false;     // the batch left every folder as it was foretold
  std::optional<Date> clock;  // the sequencer's, no earlier than the change
  Facts facts;                // not passed on to the job
  std::optional<LogPoint> point;

  AHEAD_FIELDS(stream, warning, came_true, clock, facts, point)
};

}  // namespace ahead::inline wire

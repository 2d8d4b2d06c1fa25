// The job's side of warnings, by which a build need not be rolled back for each file that a
// colleague saves. The supervisor's main thread runs all of this.
//
// Once a guess has been wrong, or while it starts many processes, the job asks to be warned of
// changes to its hot facts. The sequencer then sets such a change aside, and tells the job. The job
// stops guessing the old values, and sends a *mark* behind the last batch that has any. The change
// is made after that batch, so it passes. Meanwhile a process that wants one of those facts
// *pauses* until the warning's end, about a round trip. All of that is only scheduling: a warning
// that is lost or late costs a rollback.
//
// gcc asks for the times of each include folder, so it would pause for every new file there. The
// warning therefore *foretells* the folder's new times, and processes guess those. That guess is
// not yet true when it is made, so it counts as made at the warning's end. Three rules see to that:
//  - Its batch is not sent before the end. If the foretelling has not come true the guess is undone
//    here, since the sequencer checks only the version, which another change may have taken.
//  - Looks at local disk that may have followed it are repeated after the end.
//  - What follows it is not read under a lease, and a look for input from outside waits: see
//    runtime/vfs/facts.cc.
//
// A job that takes turns would keep the colleague waiting for several of them, and then for the end
// of its holds. The sequencer would soon stop warning it. So it gives way: see WarnedFacts.
#pragma once

#include <functional>
#include <map>

#include "run/supervisor/batches/blame.h"
#include "run/supervisor/batches/hot_facts.h"
#include "wire/protocol/local.h"

namespace ahead::run {

class Warnings {
 public:
  explicit Warnings(std::function<void(ToDaemon)> send) : send_(std::move(send)) {}

  // For a while, the job asks for warnings.
  void alert(Time now);
  // A colleague has changed this fact, or is about to.
  void give_way(Key fact, Time now) REQUIRES_JOB_LOCK;
  bool is_giving_way() const { return gives_way_until_ != 0; }
  // These are about to be sent, and the job has started so many processes in all.
  void note_steps(const std::vector<JournalStep>& steps, uint64_t births);
  void cool(Time now);
  // The daemon has died, and the next knows nothing of what was asked or announced.
  void start_over();

  void hear(const Warning& warning);
  void hear(const WarningEnd& end);
  // Every batch up to this boundary is on its way or has passed. `unanswered` is the last one's id.
  void send_marks(Position sent_through, uint64_t unanswered);

  // Whether the batch must wait for the end of a warning.
  bool holds_back(const BatchRange& batch) const;
  // Once it need not: adds what must be undone before it is sent.
  void find_wrong(const BatchRange& batch, Blame& blame);

 private:
  struct Open {
    Position at = 0;
    std::vector<Key> paused;
  };
  // Between these positions, a foretold guess had been made and was not yet true.
  struct Foretelling {
    Position first_use = 0, end = 0;
    Guess guess;
    bool came_true = false;
  };

  void publish(Time now) REQUIRES_JOB_LOCK;
  void contest_asked_facts() REQUIRES_JOB_LOCK;
  void ask(std::vector<Subject> facts);

  const std::function<void(ToDaemon)> send_;
  HotFacts hot_;
  std::vector<Subject> asked_;
  Time alert_until_ = 0, next_ask_ = 0, ask_gap_ = 0, next_fade_ = 0;
  uint64_t births_at_alert_ = 0;
  Time gives_way_until_ = 0;
  Time pausing_since_ = 0;
  Time foretells_from_ = 0;
  std::map<uint64_t, Open> open_;          // by id
  std::map<uint64_t, Position> unmarked_;  // likewise
  std::vector<Foretelling> ended_;         // until all their batches are confirmed
};

}  // namespace ahead::run

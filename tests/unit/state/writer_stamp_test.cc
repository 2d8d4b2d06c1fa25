#include "run/state/writer_stamp.h"

#include <deque>
#include <random>
#include <set>

#include "mapped_job.h"
#include "run/state/dependents.h"

namespace ahead::run {
namespace {

// Processes that guess, make effects and see each other's, and take checkpoints when told to.
// MappedJob holds the job's lock throughout.
class History {
 public:
  explicit History(size_t count) : heard_of_(count) {
    start_ = &job().journal.close_batch();
    while (processes_.size() < count) processes_.push_back(&job().heap.make<Process>());
  }

  void guess(size_t who) NO_LOCK_ANALYSIS {
    if (!processes_[who]->may_guess()) take_checkpoint(who);
    const Position at = job().journal.tick();
    processes_[who]->depend_through(at);
    guesses_.push_back({who, at});
    heard_of_[who].insert(at);
  }

  // Returns its number.
  size_t make_effect(size_t who) NO_LOCK_ANALYSIS {
    Record& record = job().journal.append<Remark>(processes_[who]);
    processes_[who]->note_effect(record);
    effects_.emplace_back(who, WriterStamp{}).second.affect(record);
    return effects_.size() - 1;
  }

  void see(size_t who, size_t effect) NO_LOCK_ANALYSIS {
    auto& [maker, stamp] = effects_[effect];
    while (!stamp.observe(*processes_[who])) take_checkpoint(who);
    sightings_.push_back({who, effect, job().journal.tick()});
    if (maker != who) heard_of_[who].insert(heard_of_[maker].begin(), heard_of_[maker].end());
  }

  // Whether some wrong guess would roll back a process that has not seen anybody who had made it or
  // heard of it by then.
  bool has_bystander() const {
    for (const auto& [guesser, at] : guesses_) {
      Dependents dependents = all_dependents();
      dependents.fail(ProcessId{guesser}, at);
      EXPECT_FALSE(dependents.stranded());
      for (const auto& [process, to] : dependents.rewinds()) {
        if (!heard_of_[static_cast<size_t>(process)].contains(at)) return true;
      }
    }
    return false;
  }

  // Whether some wrong guess would undo an effect, and leave a process that has seen it.
  bool misses_dependent() const {
    for (const auto& [guesser, at] : guesses_) {
      Dependents dependents = all_dependents();
      dependents.fail(ProcessId{guesser}, at);
      const auto is_undone = [&](size_t who, Position step) {
        const auto rewind = dependents.rewinds().find(ProcessId{who});
        return rewind != dependents.rewinds().end() && rewind->second <= step;
      };
      for (const Sighting& one : sightings_) {
        const auto& [maker, stamp] = effects_[one.effect];
        if (is_undone(maker, stamp.at()) && !is_undone(one.who, one.at)) return true;
      }
    }
    return false;
  }

  size_t checkpoints_of(size_t who) const { return processes_[who]->checkpoints_taken; }
  size_t effects() const { return effects_.size(); }

 private:
  struct Sighting {
    size_t who, effect;
    Position at;
  };

  void take_checkpoint(size_t who) NO_LOCK_ANALYSIS {
    processes_[who]->add_checkpoint(Checkpoint::Form::clone, 0).pid = 1;
  }

  Dependents all_dependents() const {
    const auto id_of = [this](const Process* process) {
      return ProcessId(std::ranges::find(processes_, process) - processes_.begin());
    };
    Dependents dependents;
    for (const Process* process : processes_) {
      for (const Checkpoint* one = process->checkpoint; one; one = one->earlier)
        dependents.add_checkpoint(id_of(process), one->at);
    }
    for (Record* record = start_->next; record; record = record->next) {
      if (const Edge* edge = record->as<Edge>())
        dependents.add_dependency(id_of(edge->process), edge->at, edge->key);
      if (record->affects[0])
        dependents.add_effect(id_of(record->process), record->at, record->affects[0]);
    }
    return dependents;
  }

  Record* start_;
  std::vector<Process*> processes_;
  std::vector<std::set<Position>> heard_of_;
  std::deque<std::pair<size_t, WriterStamp>> effects_;
  std::vector<std::pair<size_t, Position>> guesses_;
  std::vector<Sighting> sightings_;
};

using WriterStampTest = MappedJob;

TEST_F(WriterStampTest, TheReaderOfAPipelineKeepsItsCheckpoint) {
  constexpr size_t kWriter = 0, kReader = 1, kPipefuls = 20;
  History history(2);
  for (size_t pipeful = 0; pipeful < kPipefuls; pipeful++) {
    history.guess(kWriter);
    history.see(kReader, history.make_effect(kWriter));
    history.see(kWriter, history.make_effect(kReader));
  }
  EXPECT_EQ(history.checkpoints_of(kReader), 1u);
  EXPECT_GE(history.checkpoints_of(kWriter), kPipefuls);
  EXPECT_FALSE(history.has_bystander());
}

TEST_F(WriterStampTest, AFilterThatReadsOneWriteInPartsTakesOneCheckpoint) {
  constexpr size_t kSource = 0, kFilter = 1, kSink = 2;
  History history(3);
  history.guess(kSource);
  const size_t write = history.make_effect(kSource);
  for (int part = 0; part < 8; part++) {
    history.see(kFilter, write);
    history.see(kSink, history.make_effect(kFilter));
  }
  EXPECT_EQ(history.checkpoints_of(kFilter), 1u);
  EXPECT_FALSE(history.misses_dependent());
}

TEST_F(WriterStampTest, AWrongGuessRollsBackItsDependentsAndNoProcessThatHasNotHeardOfIt) {
  for (uint32_t seed = 0; seed < 20'000; seed++) {
    std::mt19937 random(seed);
    History history(3);
    for (int step = 0; step < 40; step++) {
      // Mostly the first two talk to each other.
      const size_t who = random() % 10 == 0 ? 2 : random() % 2;
      const size_t choice = random() % 8, effects = history.effects();
      if (choice == 0) {
        history.guess(who);
      } else if (choice < 4 || effects == 0) {
        history.make_effect(who);
      } else {
        history.see(who, effects - 1 - random() % (who == 2 ? effects : std::min(effects, 3ul)));
      }
    }
    ASSERT_FALSE(history.has_bystander()) << "seed " << seed;
    ASSERT_FALSE(history.misses_dependent()) << "seed " << seed;
  }
}

}  // namespace
}  // namespace ahead::run

#include "run/supervisor/undo/rollback.h"

#include <csignal>
#include <filesystem>
#include <ranges>

#include "run/state/handoff.h"
#include "run/supervisor/start/region.h"
#include "run/supervisor/undo/signal_harvest.h"
#include "run/supervisor/undo/zygotes.h"

namespace ahead::run {
namespace {

ProcessId id_of(const Process* process) { return ProcessId{reinterpret_cast<uint64_t>(process)}; }
Process& process_of(ProcessId id) { return *reinterpret_cast<Process*>(id); }

void add_history(Record& record, Dependents& dependents) {
  const ProcessId by = id_of(record.process);
  const auto affects = [&](Key key) { dependents.add_effect(by, record.at, key); };
  for (const Key key : record.affects) {
    if (key) affects(key);
  }
  if (auto* change = record.as<Change>())
    for_each_changed_fact(change->mutation, change->plan, affects);
  if (auto* birth = record.as<Birth>()) dependents.add_birth(by, record.at, id_of(birth->child));
  if (auto* edge = record.as<Edge>()) dependents.add_dependency(by, record.at, edge->key);
  if (auto* guesses = record.as<Guesses>()) {
    guesses->for_each([&](BufferedGuess& guess) {
      if (guess.from_overlay && !guess.undone())
        dependents.add_dependency(by, guess.after, key_of(guess.guess()));
    });
  }
}

class Rollback {
 public:
  Rollback(const BatchRange& unconfirmed, Checkpoints& checkpoints) : checkpoints_(checkpoints) {
    for_each_record(*unconfirmed.after, *unconfirmed.boundary,
                    [&](Record& record) { records_.push_back(&record); });
  }

  void find_dependents(const std::vector<JournalStep>& wrong) {
    Dependents dependents;
    for (const Checkpoint& checkpoint : job().checkpoints)
      dependents.add_checkpoint(id_of(checkpoint.process), checkpoint.at);
    for (Record* record : records_) add_history(*record, dependents);
    for (const JournalStep& step : wrong) dependents.fail(id_of(step.process), step.at);
    if (dependents.stranded())
      abandon_job("internal error: a process has no checkpoint to go back to");
    for (const auto& [id, to] : dependents.rewinds()) {
      Checkpoint* checkpoint = process_of(id).checkpoint;
      while (checkpoint && checkpoint->at != to) checkpoint = checkpoint->earlier;
      rewinds_[&process_of(id)] = {to, checkpoint};
    }
  }

  // Before the processes are killed, so that no signal to their group falls in between.
  void make_clones() {
    std::vector<Checkpoint*> targets;
    for (const auto& [process, rewind] : rewinds_) {
      if (rewind.checkpoint) targets.push_back(rewind.checkpoint);
    }
    clone_from_zygotes(targets);
  }

  // A parent that is killed in the middle of a fork may leave a child, whose pid only then appears.
  void kill_processes() REQUIRES_JOB_LOCK {
    await_wakeups();
    for (std::vector<pid_t> dying; !(dying = kill_those_alive()).empty();) {
      for (const pid_t pid : checkpoints_.take_dismissed()) ::kill(pid, SIGKILL);
      for (const pid_t pid : dying) await_death(pid);
    }
    job().lock.wake_everybody();
    for (const auto& [process, rewind] : rewinds_) {
      if (rewind.kills()) process->drop_pollers();
    }
  }

  void undo(const CacheView& cache) REQUIRES_JOB_LOCK {
    for (Record* record : records_ | std::views::reverse) {
      take_back(*record);
      if (auto* guesses = record->as<Guesses>()) {
        guesses->for_each([&](BufferedGuess& guess) {
          if (is_undone(record->process, guess.after)) guess.ino = Ino::none;
        });
      } else if (is_undone(record->process, record->at)) {
        record->undone = true;
        cancel(*record);
      }
    }
    job().overlay.reset([&](Inode& saved) {
      Inode cached;
      if (cache.find_inode(saved.ino, cached) && cached.version >= saved.version) saved = cached;
    });
    job().journal.last_rollback = job().journal.tail();
    for (Record* record : records_) {
      if (!record->undone) make_again(*record);
    }
    job().overlay.drop_unchanged();
  }

  size_t resume() REQUIRES_JOB_LOCK {
    for (auto& [process, rewind] : rewinds_) {
      while (process->checkpoint != rewind.checkpoint) {
        rewind.signals |= process->checkpoint->signals_due;
        process->checkpoint->signals_due = 0;
        checkpoints_.discard(*process->checkpoint);
      }
      if (!rewind.checkpoint) continue;
      process->rollback_count = std::min(process->rollback_count + 1, kMaxRollbackCount);
      process->refusal.is_fresh &= !rewind.kills() && !rewind.checkpoint->follows_guesses;
      if (rewind.kills()) {
        discard(process->handoff);

        process->asleep = process->reminded = process->call_failed = false;
        process->waiting_for = nullptr;
        checkpoints_.resume(*rewind.checkpoint,
                            rewind.signals | std::exchange(rewind.checkpoint->signals_due, 0));
      } else {
        process->remove_checkpoint(*rewind.checkpoint);
        process->call_failed = true;
        // It was killed while it waited, and there is no clone to take its place.
        if (!process->real_pid) job().processes.exit(*process, process->status);
      }
    }
    job().journal.progress.notify();
    return rewinds_.size();
  }

 private:
  struct Rewind {
    Position to;
    Checkpoint* checkpoint;  // null if it should never have been born
    uint64_t signals = 0;
    bool killed = false;

    bool kills() const { return !checkpoint || checkpoint->kind == Checkpoint::Kind::clone; }
  };

  bool is_undone(Process* process, Position at) const {
    const auto rewind = rewinds_.find(process);
    return rewind != rewinds_.end() && at >= rewind->second.to;
  }

  std::vector<pid_t> kill_those_alive() REQUIRES_JOB_LOCK {
    std::unordered_map<Process*, SignalHarvest> harvests;
    std::vector<Process*> alive;
    for (auto& [process, rewind] : rewinds_) {
      if (!rewind.kills() || rewind.killed || !process->real_pid) continue;
      alive.push_back(process);
      if (rewind.checkpoint) harvests.emplace(process, *process);
      if (!rewind.checkpoint) ::kill(process->real_pid, SIGKILL);
      rewind.killed = true;
    }
    for (auto& [process, harvest] : harvests) rewinds_[process].signals = harvest.finish();
    std::vector<pid_t> dying;
    for (Process* process : alive) {
      dying.push_back(process->real_pid);
      checkpoints_.dismiss(process->real_pid);
      job().processes.set_real_pid(*process, 0);
    }
    return dying;
  }

  // Offsets and sizes depend on what came before, so survivors are taken back too.
  static void take_back(Record& record) REQUIRES_JOB_LOCK {
    if (auto* move = record.as<Move>()) move->description->state = move->before;
    if (auto* output = record.as<Output>()) job().sinks.take_back(*output);
    const Writing* writing = as_writing(record);
    if (!writing || !writing->description) return;
    writing->description->state.offset = writing->offset_before;
    writing->description->appended.version = 0;
  }

  static void make_again(Record& record) REQUIRES_JOB_LOCK {
    if (auto* move = record.as<Move>()) move->description->state = move->after;
    if (auto* output = record.as<Output>()) job().sinks.apply(*output);
    if (auto* change = record.as<Change>()) job().overlay.apply(*change);
  }

  static void cancel(Record& record) REQUIRES_JOB_LOCK {
    if (auto* change = record.as<Change>(); change && change->mutation.verb == Verb::lock)
      job().locks.forget_owner(change->mutation.owner);
    if (auto* output = record.as<Output>()) job().sinks.undo_naming(*output);
    if (auto* hold = record.as<Holding>()) hold->description->remove_holder(*hold->holder);
    if (auto* release = record.as<Release>()) release->description->add_holder(*release->holder);
    if (auto* write = record.as<PipeWrite>()) write->pipe->undo_write(*write->piece);
    if (auto* read = record.as<PipeRead>()) read->pipe->undo_read(read->from, read->bytes);
    if (auto* birth = record.as<Birth>()) job().processes.undo_birth(*birth->child);
    if (record.as<Exit>()) job().processes.undo_exit(*record.process);
    if (auto* reap = record.as<Reap>()) job().processes.undo_reap(*reap->child);
  }

  Checkpoints& checkpoints_;
  std::vector<Record*> records_;
  std::unordered_map<Process*, Rewind> rewinds_;
};

}  // namespace

size_t roll_back(const BatchRange& unconfirmed, const std::vector<JournalStep>& wrong,
                 const CacheView& cache, Checkpoints& checkpoints) {
  Rollback rollback(unconfirmed, checkpoints);
  rollback.find_dependents(wrong);
  rollback.make_clones();
  rollback.kill_processes();
  rollback.undo(cache);
  return rollback.resume();
}

}  // namespace ahead::run

#include "run/supervisor/undo/rollback.h"

#include <csignal>
#include <filesystem>
#include <map>
#include <ranges>
#include <sstream>

#include "base/proc.h"
#include "run/state/handoff.h"
#include "run/supervisor/reaper.h"
#include "run/supervisor/record_rules.h"
#include "run/supervisor/start/region.h"
#include "run/supervisor/stops.h"
#include "run/supervisor/threads.h"
#include "run/supervisor/undo/invariants.h"
#include "run/supervisor/undo/outsiders_settings.h"
#include "run/supervisor/undo/relays.h"
#include "run/supervisor/undo/zygotes.h"

namespace ahead::run {
namespace {

// A stop of its group reaches a clone too, but a SIGCONT for the process alone does not. So the
// clone is rid of its stops, and the harvest finds any that still hold for the process. This must
// come first: a later stop may reach the clone alone.
void take_stops_from(pid_t clone, const Process& process) REQUIRES_JOB_LOCK {
  uint64_t stops = bit_of(SIGSTOP) | bit_of(SIGTSTP) | bit_of(SIGTTIN) | bit_of(SIGTTOU);
  stops &= ~(process.dispositions.ignored | process.dispositions.caught);
  // One that is ending on a guess misses a stop, and gets it from its clone.
  if (clone <= 0 || process.is_ending() || !(pending_signals(clone) & stops || is_stopped(clone)) ||
      is_stopped(living_thread_of(process.real_pid)))
    return;
  ::kill(clone, SIGCONT);
  await_signals_to_group();
}

// Those that it may take for copies of what the rollback delivers again. Any that comes once the
// old process has left their group is the clone's alone, so this is read as early as can be.
void note_signals_in(pid_t clone, Process& process) REQUIRES_JOB_LOCK {
  if (clone > 0 && (process.signals_logged || !process.queued.empty()))
    process.signals_in_checkpoint = pending_signals(clone);
}

// The runtime keeps the rest at each checkpoint. These two files are too dear to read that often,
// so they count the wrong guess too.
void keep_usage_of(pid_t old_process, Process& process) {
  const std::string folder = "/proc/" + std::to_string(old_process);
  const auto text_of = [](const std::string& path) {
    const Result<std::string> text = read_file(path);
    return text ? *text : "";
  };
  PastUsage& past = process.past_usage;
  std::istringstream io(text_of(folder + "/io"));
  std::string label;
  for (uint64_t& sum : past.io) {
    if (uint64_t count = 0; io >> label >> count) sum += count;
  }
  if (const auto status = ProcStatus::read(folder))
    past.peak_size = std::max(past.peak_size, status->number("VmPeak"));
}

class Rollback {
 public:
  Rollback(const BatchRange& unconfirmed, Checkpoints& checkpoints, const BeforeKill& before_kill)
      : checkpoints_(checkpoints), before_kill_(before_kill) {
    for_each_record(*unconfirmed.after, *unconfirmed.boundary,
                    [&](Record& record) { records_.push_back(&record); });
  }

  void find_dependents(const std::vector<JournalStep>& wrong) REQUIRES_JOB_LOCK {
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
    for (std::map<pid_t, Process*> dying; kill_those_alive(dying); dying.clear()) {
      for (const pid_t pid : checkpoints_.take_dismissed()) ::kill(pid, SIGKILL);
      for (const auto& [pid, process] : dying) {
        // It may have been dying of an outsider's signal already, which is then pending no more.
        const int signal = await_death(pid);
        if (signal != 0 && signal != SIGKILL && !is_own_doing(*process, signal))
          rewinds_[process].signals |= bit_of(signal);
      }
    }
    job().lock.wake_everybody();
    for (const auto& [process, rewind] : rewinds_) {
      if (!rewind.kills()) continue;
      process->drop_pollers();
      job().regions.discard_grants_of(*process);
      // Its clone has the placeholder again, and must fetch the pipe's real end once more.
      for (Hold& hold : process->holds) {
        if (rewind.checkpoint && hold.adopted_at >= rewind.checkpoint->at) hold.adopted_at = 0;
      }
    }
  }

  void undo_records(const CacheView& cache) REQUIRES_JOB_LOCK {
    for (Record* record : records_ | std::views::reverse) {
      undo(*record);
      if (auto* guesses = record->as<Guesses>()) {
        guesses->for_each([&](BufferedGuess& guess) {
          if (is_undone(record->process, guess.after)) guess.ino = Ino::none;
        });
      } else if (is_undone(record->process, record->at)) {
        cancel(*record);
        cancelled_.push_back(record);
      }
    }
    job().looks.for_each([&](Look& look) {
      if (is_undone(look.anchor.process, look.anchor.at)) look.anchor = {};
    });
    job().claimed.note_rollback();
    job().overlay.reset([&](Inode& saved) {
      Inode cached;
      if (cache.find_inode(saved.ino, cached) && cached.version >= saved.version) saved = cached;
    });
    job().journal.last_rollback = job().journal.tail();
    for (Record* record : records_) {
      if (!record->undone) redo(*record);
    }
    job().overlay.drop_unchanged();
    job().regions.note_rollback();
    job().last_folder_names.note_rollback(
        job().journal.confirmed, [&](Process* by, Position at) { return is_undone(by, at); });
    job().local_locks.rebuild();
    if (job().settings.checks_invariants) check_no_dependent_survives(cancelled_);
  }

  size_t resume() REQUIRES_JOB_LOCK {
    for (auto& [process, rewind] : rewinds_) {
      while (process->checkpoint != rewind.checkpoint) {
        rewind.signals |= process->checkpoint->signals_due;
        process->checkpoint->signals_due = 0;
        checkpoints_.discard(*process->checkpoint);
      }
      if (!rewind.checkpoint) continue;
      process->go_back_to(*rewind.checkpoint);
      process->rollback_count = std::min(process->rollback_count + 1, kMaxRollbackCount);
      process->refusal.is_fresh &= !rewind.kills() && !rewind.checkpoint->follows_guesses;
      if (rewind.kills()) {
        discard(process->handoff);
        process->asleep = process->reminded = process->call_failed = false;
        process->waiting_for = nullptr;
        process->is_bound_to_heed = false;
        if (!rewind.killed) {  // it has ended on the guess
          note_signals_in(rewind.checkpoint->pid, *process);
          forget_settings_of_threads(*process);
          const Relay* const last = process->relays.last();
          if (last && last->pid == process->ending_pid) keep_usage_of(last->pid, *process);
        }
        keep_outsiders_settings(*rewind.checkpoint, !rewind.killed);
        checkpoints_.resume(*rewind.checkpoint,
                            rewind.signals | std::exchange(rewind.checkpoint->signals_due, 0));
      } else {
        process->remove_checkpoint(*rewind.checkpoint);
        process->call_failed = true;
        process->cancelled_by = 0;
        // It was killed while it waited, and there is no clone to take its place.
        if (!process->real_pid && process->state == Process::State::running)
          job().processes.exit(*process, process->status);
      }
    }
    job().journal.progress.notify();
    if (job().settings.checks_invariants) check_invariants();
    return rewinds_.size();
  }

 private:
  struct Rewind {
    Position to;
    Checkpoint* checkpoint;  // null if it should never have been born
    uint64_t signals = 0;
    bool killed = false;
    LastSettings settings{};  // of the real process that is replaced

    bool kills() const { return !checkpoint || checkpoint->has_clone(); }
  };

  bool is_undone(Process* process, Position at) const {
    const auto rewind = rewinds_.find(process);
    return rewind != rewinds_.end() && at >= rewind->second.to;
  }

  // False if there were none. Those that have become relays are not among the `dying`.
  bool kill_those_alive(std::map<pid_t, Process*>& dying) REQUIRES_JOB_LOCK {
    std::unordered_map<Process*, SignalHarvest> harvests;
    std::vector<Process*> alive;
    for (auto& [process, rewind] : rewinds_) {
      // The terminal must be free for the child that takes its place.
      if (!rewind.checkpoint && process->has_session_keeper) {
        before_kill_(process->pid);
        if (job().processes.relays.end_session_keeper(*process)) await_death(process->pid);
      }
      if (!rewind.kills() || rewind.killed || !process->real_pid) continue;
      before_kill_(process->real_pid);
      alive.push_back(process);
      if (rewind.checkpoint) {
        rewind.settings = note_last_settings(*process);
        forget_settings_of_threads(*process);
        keep_usage_of(process->real_pid, *process);
        take_stops_from(rewind.checkpoint->pid, *process);
        harvests.try_emplace(process, *process, rewind.checkpoint->pid);
      } else {
        ::kill(process->real_pid, SIGKILL);
      }
      rewind.killed = true;
    }
    for (auto& [process, harvest] : harvests) harvest.start_relay();
    for (auto& [process, harvest] : harvests) finish(std::move(harvest), *process);
    for (Process* process : alive) {
      if (!job().processes.relays.find(process->real_pid)) {
        dying.emplace(process->real_pid, process);
        checkpoints_.dismiss(process->real_pid);
      }
      job().processes.set_real_pid(*process, 0);
    }
    return !alive.empty();
  }

  void finish(SignalHarvest harvest, Process& process) REQUIRES_JOB_LOCK {
    Rewind& rewind = rewinds_[&process];
    rewind.signals = harvest.finish();
    note_signals_in(rewind.checkpoint->pid, process);
    if (harvest.outcome() == SignalHarvest::Outcome::dying) return;
    Relay& relay = job().processes.relays.add(process, process.real_pid, rewind.settings);
    relay.is_stuck = harvest.outcome() == SignalHarvest::Outcome::stuck;
    if (!relay.is_stuck) return;
    if (rewind.checkpoint->holds_outside) checkpoints_.add_lingering(relay.pid);
    keep_stuck_relay(std::move(harvest));
  }

  Checkpoints& checkpoints_;
  const BeforeKill& before_kill_;
  std::vector<Record*> records_;
  std::vector<Record*> cancelled_;
  std::unordered_map<Process*, Rewind> rewinds_;
};

}  // namespace

size_t roll_back(const BatchRange& unconfirmed, const std::vector<JournalStep>& wrong,
                 const CacheView& cache, Checkpoints& checkpoints, const BeforeKill& before_kill) {
  Rollback rollback(unconfirmed, checkpoints, before_kill);
  rollback.find_dependents(wrong);
  rollback.make_clones();
  rollback.kill_processes();
  rollback.undo_records(cache);
  return rollback.resume();
}

}  // namespace ahead::run

#include "run/supervisor/output/releaser.h"

#include <map>
#include <set>

#include "run/supervisor/batches/dates.h"
#include "run/supervisor/batches/rechecks.h"
#include "run/supervisor/mount_writers.h"
#include "run/supervisor/output/effect_order.h"
#include "run/supervisor/record_rules.h"
#include "run/supervisor/start/command_group.h"
#include "run/supervisor/start/region.h"

namespace ahead::run {
namespace {

// For Overlay::shown_time().
void note_real_change_times(const std::vector<Record*>& records) {
  std::set<Sink*> seen = {nullptr};
  for (Record* record : records) {
    Output* const output = record->as<Output>();
    if (!output || output->action != Output::Action::change_local) continue;
    const LocalChange& change = *as_local_change(*output);
    for (Sink* sink : {change.sink, change.folder, change.to_folder}) {
      if (struct stat status; seen.insert(sink).second && ::fstat(sink->fd, &status) == 0)
        sink->real_change_time = to_time(status.st_ctim);
    }
  }
}

// No outsider can tell when such an effect is made: see temp_guard.h.
bool is_in_guarded_folder(Output& output) {
  const LocalChange* const change = as_local_change(output);
  return change && change->is_overtaken;
}

}  // namespace

void Releaser::attempt(BatchRange range, Time held_until, std::shared_ptr<LookRepeater> checks) {
  worker_.post([this, range, held_until, checks = std::move(checks)] {
    const Outcome outcome = make_effects(range, held_until, *checks);
    {
      const std::lock_guard lock(mutex_);
      AHEAD_CHECK(!outcome_);
      outcome_ = outcome;
    }
    events_.progressed();
  });
}

std::optional<Releaser::Outcome> Releaser::take_outcome() {
  const std::lock_guard lock(mutex_);
  return std::exchange(outcome_, std::nullopt);
}

void Releaser::release(BatchRange range, std::function<void()> await_lingering) {
  releases_queued_++;
  worker_.post([this, range, await_lingering = std::move(await_lingering)] {
    await_lingering();
    close_unused_writer_files(range.boundary->at);
    LookRepeater no_checks;
    const Outcome outcome = make_effects(range, 0, no_checks);
    AHEAD_CHECK(!outcome.failed);
    made_.push_back(range);
    // Saving takes a round trip, which the batches that have queued meanwhile can share.
    if (--releases_queued_ > 0 && outside_.has_unsaved()) return;
    outside_.save_to_share();
    outside_.reserves().make_way();
    for (const BatchRange& made : std::exchange(made_, {})) retire(made);
    channels_.tend(job().journal.released);
    events_.progressed();
  });
}

void Releaser::tend_channels() {
  is_tending_ = true;
  worker_.post([this] {
    channels_.tend(job().journal.released);
    is_tending_ = false;
    events_.progressed();
  });
}

Releaser::Outcome Releaser::make_effects(const BatchRange& range, Time held_until,
                                         LookRepeater& checks) {
  std::vector<Output*> outputs;
  std::map<Position, std::vector<Output*>> groups;
  bool has_other_streams = false;  // whose peers see them closed as the batch is retired
  for_each_record(*range.after, *range.boundary, [&](Record& record) {
    auto* output = record.as<Output>();
    if (!output) return;
    const Sink* sink = output->sink;
    has_other_streams |= sink && sink->kind == Sink::Kind::stream && !sink->is_standard;
    if (output->is_made) return;
    AHEAD_CHECK(!output->sink || output->sink->fd >= 0);
    outputs.push_back(output);
    if (output->group) groups[output->group].push_back(output);
  });
  // Whoever hears that the job has opened a FIFO must find it open. But a FIFO that is opened after
  // an effect that may yet fail may never have been.
  const auto tend_up_to_group_after = [&](Position made) {
    const auto next = groups.upper_bound(made);
    channels_.tend(next == groups.end() ? range.boundary->at : next->first - 1);
  };
  tend_up_to_group_after(0);
  if (!groups.empty() && !channels_.has_fifos()) gather_like_effects(outputs);
  checks.forget_answers();
  Outcome outcome;
  for (Output* output : outputs) {
    const bool is_first_of_group = output->group == output->at;
    int error = is_first_of_group ? outside_.test(groups[output->group]) : 0;
    if (error == 0) error = outside_.make(*output);
    if (output->risk != Risk::check) {
      // The next check's looks may follow this, if only a line that an outsider has missed.
      if (!output->is_unseen && !is_in_guarded_folder(*output)) checks.forget_answers();
    } else if (output->guesses_follow && hold_clock() >= held_until) {
      outcome = {.failed = output, .needs_recheck = true};
      break;
    } else if (const Look* changed = checks.repeat(output->at)) {
      outcome = {output, ESTALE, 1, std::string(changed->path())};
      break;
    }
    if (error != 0 && is_first_of_group) {
      outcome = {output, error, groups[output->group].size()};
      break;
    }
    if (error != 0) outside_.lose(*output, error);
    output->is_made = true;
    if (is_first_of_group && channels_.has_fifos()) tend_up_to_group_after(output->at);
  }
  outside_.flush();
  outcome.is_all_out =
      !outcome.failed && !outside_.has_unsaved() && !channels_.has_fifos() && !has_other_streams;
  return outcome;
}

void Releaser::retire(const BatchRange& range) {
  const std::vector<Record*> records = records_to_retire(*range.after, *range.boundary);
  note_real_change_times(records);
  std::optional<int> status;
  std::vector<Fd> closing;
  std::vector<Sink::Staged> abandoned;
  bool all_ended;
  uint32_t sink_files = 0;
  {
    const JobLock lock;
    Retirement retirement;
    for (Record* record : records) run::retire(*record, retirement);
    job().sinks.sweep(range.boundary->at, [&](const Sink& sink) {
      if (sink.staged.number) abandoned.push_back(sink.staged);
      sink_files += 1 + sink.awaits_writer;
      if (sink.writer_fd >= 0) closing.emplace_back(sink.writer_fd);
      closing.emplace_back(sink.fd);
      // Its peer must see it closed by the time that this counts as released.
      if (S_ISSOCK(sink.status.st_mode) || S_ISFIFO(sink.status.st_mode)) closing.pop_back();
    });
    for (Process* process : retirement.exited) {
      job().processes.leave_orphans(*process);
      if (process == job().first_process) status = process->status;
      ended_.push_back(process);
    }
    ended_.insert(ended_.end(), retirement.unborn.begin(), retirement.unborn.end());
    job().journal.release_through(*range.boundary);
    sweep_descriptions();
    if (status) job().first_process = nullptr, command_status_ = *status;
    // Forgetting a parent frees its zombies, which ended before it.
    for (size_t before = 0; before != ended_.size();) {
      before = ended_.size();
      std::erase_if(ended_, [](Process* process) REQUIRES_JOB_LOCK {
        return job().processes.try_to_forget(*process);
      });
    }
    all_ended = job().processes.count() == 0;
    if (all_ended) job().overlay.forget_shown_times();
  }
  // The next turn may be waiting, and freeing a removed file's blocks takes a while.
  events_.progressed();
  closing.clear();
  if (sink_files > 0) {
    const JobLock lock;
    if (!job().supervisor_files.has_room(SupervisorFiles::Claim::brief))
      job().journal.progress.notify();
    job().supervisor_files.remove(sink_files);
  }
  for (const Sink::Staged& staged : abandoned) remove_staged(staged);
  outside_.when_drained([this, status, all_ended] {
    events_.progressed();
    if (all_ended) command_group().note_end_of_job(), events_.job_ended();
    if (status) events_.command_ended(*status);
  });
}

}  // namespace ahead::run

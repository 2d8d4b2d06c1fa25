#include "run/supervisor/output/releaser.h"

#include "run/supervisor/output/outputs.h"
#include "run/supervisor/start/region.h"

namespace ahead::run {

void Releaser::release(BatchRange range, std::vector<pid_t> lingering) {
  worker_.post([this, range, lingering = std::move(lingering)] {
    for (const pid_t pid : lingering) await_death(pid);
    let_out(range);
    retire(range);
  });
}

void Releaser::let_out(const BatchRange& range) {
  std::vector<Output*> outputs;
  for_each_record(*range.after, *range.boundary, [&](Record& record) {
    if (auto* output = record.as<Output>()) outputs.push_back(output);
  });
  if (const Status written = carry_out(outputs); !written) abandon_job(written.error().message);
}

void Releaser::retire(const BatchRange& range) {
  std::vector<Output*> outputs;
  std::vector<Writing*> appends;
  std::vector<Process*> exited;
  std::optional<int> status;
  for (Record* record = range.after; record != range.boundary;) {
    record = record->next;
    if (auto* birth = record->as<Birth>(); birth && birth->undone) ended_.push_back(birth->child);
    if (record->undone) continue;
    if (auto* output = record->as<Output>()) outputs.push_back(output);
    if (auto* write = as_writing(*record); write && write->appends && write->description)
      appends.push_back(write);
    if (!record->as<Exit>()) continue;
    ended_.push_back(record->process);
    exited.push_back(record->process);
    if (record->process == job().first_process) status = record->process->status;
  }

  std::vector<Fd> closing;
  bool all_ended;
  {
    const JobLock lock;
    for (Output* output : outputs) job().sinks.retire(*output);
    for (Writing* append : appends) append->description->appended.end = append->append_end;
    job().sinks.sweep(range.boundary->at, [&](const Sink& sink) {
      closing.emplace_back(sink.fd);
      // Its peer must see it closed by the time that this counts as released.
      if (S_ISSOCK(sink.status.st_mode) || S_ISFIFO(sink.status.st_mode)) closing.pop_back();
    });
    for (Process* process : exited) job().processes.leave_orphans(*process);
    job().journal.release_through(*range.boundary);
    sweep_descriptions();
    if (status) job().first_process = nullptr;
    // Forgetting a parent frees its zombies, which ended before it.
    for (size_t before = 0; before != ended_.size();) {
      before = ended_.size();
      std::erase_if(ended_, [](Process* process) REQUIRES_JOB_LOCK {
        return job().processes.try_to_forget(*process);
      });
    }
    all_ended = job().processes.count() == 0;
  }
  closing.clear();
  if (status) events_.command_ended(*status);
  if (all_ended) events_.job_ended();
}

}  // namespace ahead::run

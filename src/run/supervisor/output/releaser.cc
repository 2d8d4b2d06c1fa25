#include "run/supervisor/output/releaser.h"

#include "run/supervisor/output/outputs.h"
#include "run/supervisor/record_rules.h"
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
  const std::vector<Record*> records = records_to_retire(*range.after, *range.boundary);
  std::optional<int> status;
  std::vector<Fd> closing;
  bool all_ended;
  {
    const JobLock lock;
    Retirement retirement;
    for (Record* record : records) run::retire(*record, retirement);
    job().sinks.sweep(range.boundary->at, [&](const Sink& sink) {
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

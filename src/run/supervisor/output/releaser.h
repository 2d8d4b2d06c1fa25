// Lets confirmed output out, in the journal's order, and then frees the records. A slow reader
// holds up only this thread, and through the cap the job.
#pragma once

#include <atomic>
#include <optional>
#include <unordered_set>

#include "base/fd.h"
#include "run/supervisor/batches/draft.h"
#include "run/supervisor/output/worker.h"

namespace ahead::run {

class Releaser {
 public:
  // Called on its thread.
  struct Events {
    std::function<void(int status)> command_ended;
    std::function<void()> job_ended;
  };

  explicit Releaser(Events events) : events_(std::move(events)) {}

  // `lingering` are killed checkpoints that must be gone first.
  void release(BatchRange range, std::vector<pid_t> lingering);

 private:
  void let_out(const BatchRange& range);
  void retire(const BatchRange& range);

  Events events_;
  std::vector<Process*> ended_;
  Worker worker_;
};

}  // namespace ahead::run

// Makes a batch's outside effects, in their order (effect_order.h), and then frees its records.
// That may block on a disk, so it has a thread of its own.
//
// A batch with effects that may fail is first attempted, between the server's verdict and its
// confirmation: see run/state/effects.h. Any other batch's output leaves after its confirmation.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "base/fd.h"
#include "run/supervisor/batches/draft.h"
#include "run/supervisor/batches/look_repeater.h"
#include "run/supervisor/output/channels.h"
#include "run/supervisor/output/outside.h"
#include "run/supervisor/output/worker.h"

namespace ahead::run {

class Releaser {
 public:
  // Called on any thread but the main one.
  struct Events {
    std::function<void(int status)> command_ended;
    std::function<void()> job_ended;
    std::function<void()> progressed;  // an attempt has ended, or a batch's output has left
  };

  struct Outcome {
    Output* failed = nullptr;  // the first effect of its group; none of that has been made
    int error = 0;
    size_t group_size = 0;
    std::string path;            // of the look that came out otherwise, if it was a check
    bool needs_recheck = false;  // it has not failed yet, but its hold has run out
    // Outsiders will see nothing more of the batch when it is released, so no barrier need wait.
    bool is_all_out = false;
  };

  Releaser(Outside& outside, Events events) : outside_(outside), events_(std::move(events)) {}

  // Makes the batch's effects up to the first that fails. After the rollback, another attempt goes
  // on from there. There is one at a time. The servers keep its guesses true until `held_until`.
  void attempt(BatchRange range, Time held_until, std::shared_ptr<LookRepeater> checks);
  std::optional<Outcome> take_outcome();

  // It first waits for the killed checkpoints that must be gone.
  void release(BatchRange range, std::function<void()> await_lingering);

  // What to poll for news of the job's FIFOs, or -1; and what to call when there is some.
  int channel_events() const { return is_tending_ ? -1 : channels_.events(); }
  void tend_channels();

  // Once Job::first_process is null.
  int command_status() const REQUIRES_JOB_LOCK { return command_status_; }

 private:
  Outcome make_effects(const BatchRange& range, Time held_until, LookRepeater& checks);
  void retire(const BatchRange& range);

  Outside& outside_;
  Events events_;
  std::mutex mutex_;
  std::optional<Outcome> outcome_;
  std::atomic<size_t> releases_queued_ = 0;
  std::vector<BatchRange> made_;  // and not yet retired
  std::vector<Process*> ended_;
  int command_status_ = 0;
  Channels channels_;
  std::atomic<bool> is_tending_ = false;
  Worker worker_;
};

}  // namespace ahead::run

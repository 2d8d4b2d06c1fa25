// Runs a Sequencer on a thread of its own, which must never wait for a disk or do much for one
// client. Each pass of its loop
//
//   1. lets go of the answers whose entries have been saved,
//   2. takes a group of queues from the Scheduler, and has the loader's threads read their rows,
//   3. handles a group whose rows are there, for about one time slice, and
//   4. sends what that has changed to the log.
//
// Content threads hash the blocks of large batches (content_job.h), and the reply dispatcher's
// thread delivers answers. All of them report back under `mutex_`, which is the only lock here and
// is held for no other call.
#pragma once

#include <atomic>
#include <condition_variable>
#include <list>
#include <mutex>
#include <thread>

#include "base/clock.h"
#include "server/sequencer/sequencer.h"
#include "server/sequencer/thread/reply_dispatcher.h"
#include "server/sequencer/thread/scheduler.h"
#include "server/store/loader.h"
#include "server/store/store.h"

namespace ahead::server {

// Safe on any thread.
class SequencerThread {
 public:
  // The share's. It may give nothing at first, and nothing is judged until it does.
  using TimeOfDay = std::function<std::optional<Time>()>;

  SequencerThread(Sequencer::Options options, Store& store, Log& log, Counters& counters,
                  TimeOfDay time_of_day);
  ~SequencerThread() { stop(); }

  Epoch epoch() const { return epoch_; }
  bool is_full() const { return is_full_; }        // see Judgement
  Time awaits_cut() const { return awaits_cut_; }  // see Snapshots
  void submit(Work work);
  // For what costs next to nothing and must not wait for a turn, such as another volume's
  // heartbeat.
  using Errand = std::function<void(Sequencer&)>;
  void run(Errand errand);
  void saved(Position position);
  void committed(Position position);
  // Drops whatever is unanswered, and whatever comes later.
  void stop();

 private:
  class Loop;

  // What other threads have to tell the loop.
  struct News {
    std::list<Work> arrived;
    std::vector<Scheduler::Queue*> jobs_done;
    std::vector<Errand> errands;
    Position saved = 0, committed = 0;
    bool stopping = false;
  };

  void tell(const auto& change);
  // Waits until there is any, or until `deadline`.
  News take_news(Clock::time_point deadline);

  // False if it was stopped first.
  bool await_time_of_day();

  const Epoch epoch_;
  const TimeOfDay time_of_day_;
  std::atomic<bool> is_full_ = false;
  std::atomic<Time> awaits_cut_ = 0;
  std::mutex mutex_;
  std::condition_variable changed_;
  News news_;
  bool has_news_ = true;
  std::thread thread_;
};

}  // namespace ahead::server

#pragma once

#include <condition_variable>
#include <deque>
#include <list>
#include <mutex>
#include <thread>

#include "base/clock.h"
#include "server/sequencer/sequencer.h"
#include "server/sequencer/thread/reply_dispatcher.h"
#include "server/sequencer/thread/work.h"
#include "server/store/loader.h"
#include "server/store/store.h"

namespace ahead::server {

// Runs a Sequencer on a thread of its own. Callers take turns, so one with a long queue delays
// only itself. Safe on any thread.
class SequencerThread {
 public:
  SequencerThread(Sequencer::Options options, Store& store, Log& log, Counters& counters);
  ~SequencerThread() { stop(); }

  Epoch epoch() const { return epoch_; }
  void submit(Work work);
  void saved(Position position);
  void committed(Position position);
  // Drops whatever is unanswered, and whatever comes later.
  void stop();

 private:
  // Turns that are handled together, once the rows that they need have been read.
  struct Group {
    std::list<Work> work;
    std::vector<Caller*> heavy;                // who will then rest
    std::shared_ptr<const Loader::Load> load;  // null once there is nothing left to read
  };

  void run(Sequencer& sequencer, Log& log, Counters& counters);
  void note_loaded();
  // Moves each message to its caller's queue.
  void enqueue(std::list<Work>& arrived);
  void gauge_load();  // at each tick
  void line_up(Caller* caller);
  void take_turns(Sequencer& sequencer);
  void load(Group& group, std::vector<std::string> keys);
  void land_loaded(Sequencer& sequencer);
  void handle_first(Sequencer& sequencer);

  const Epoch epoch_;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::list<Work> inbox_;
  Position saved_ = 0, committed_;
  bool loaded_ = false;
  bool stopping_ = false;

  // The thread's.
  std::optional<ReplyDispatcher> dispatcher_;
  std::optional<Loader> loader_;
  std::deque<Group> groups_;
  absl::flat_hash_map<Caller*, std::list<Work>> queues_;
  std::deque<Caller*> turns_;
  // They keep their queues, and have no turn until that entry is saved.
  std::deque<std::pair<Position, Caller*>> resting_;
  size_t turns_since_tick_ = 0;
  Clock::duration worked_since_tick_{};
  Clock::duration work_per_tick_{};  // over about a second
  bool crowded_ = false;
  std::thread thread_;
};

}  // namespace ahead::server

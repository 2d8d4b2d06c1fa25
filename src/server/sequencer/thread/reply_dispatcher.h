#pragma once

#include <condition_variable>
#include <list>
#include <thread>

#include "server/sequencer/sequencer.h"
#include "server/sequencer/thread/work.h"

namespace ahead::server {

// Takes a busy sequencer's output off its hands: waking the connections' threads and freeing
// messages cost it about as much as judging them. The order is kept.
class ReplyDispatcher {
 public:
  struct Parcel {
    std::vector<Sequencer::Answer> answers;
    std::list<Work> spent;
  };

  ReplyDispatcher() : thread_([this](std::stop_token stop) { run(stop); }) {}

  // For one thread only. What it adds to parcel() goes at the next dispatch().
  Parcel& parcel() { return open_; }
  void dispatch();

 private:
  static void deliver(Parcel parcel);
  void run(std::stop_token stop);

  Parcel open_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::list<Parcel> queue_;
  std::atomic<size_t> undelivered_ = 0;
  std::jthread thread_;
};

}  // namespace ahead::server

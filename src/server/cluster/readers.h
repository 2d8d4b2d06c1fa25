// Those who wait, in Log::catch_up(), for this server's store to be as new as any other's.
#pragma once

#include <chrono>
#include <condition_variable>
#include <map>
#include <stop_token>

#include "server/log/log.h"

namespace ahead::server::cluster {

// Safe on any thread.
class Readers {
 public:
  using Done = std::function<void(bool current)>;

  // For one who has yet to learn how far the log reaches.
  void enlist(Done done);
  // Waits for some, unless it is asked to stop.
  std::vector<Done> take_enlisted(std::stop_token stop);
  // While this is set, those who enlist are told to read elsewhere.
  void turn_away(bool away);

  void await(Position goal, Done done);
  // Sleeps for `time`, or until somebody begins to await. Returns whether to go on.
  bool rest(std::stop_token stop, std::chrono::milliseconds time);
  void reached(Position applied);

 private:
  std::mutex mutex_;
  std::condition_variable_any enlisted_one_, awaits_one_;
  bool stirred_ = false;
  std::vector<Done> enlisted_;
  bool away_ = false;
  std::multimap<Position, Done> waiting_;
  Position applied_ = 0;
};

}  // namespace ahead::server::cluster

// Fetches what a habit names and the cache lacks.
#pragma once

#include "client/fetching/fetcher.h"
#include "client/fetching/habits.h"

namespace ahead {

class Replay {
 public:
  explicit Replay(Fetcher& fetcher) : fetcher_(fetcher) {}

  void start(const Habit& habit);
  bool busy() const { return in_flight_ > 0; }

 private:
  void pump();
  void fetch(Request::Question question);

  Fetcher& fetcher_;
  std::deque<Ino> folders_, files_;
  size_t in_flight_ = 0;
  uint64_t bytes_ = 0;
};

}  // namespace ahead

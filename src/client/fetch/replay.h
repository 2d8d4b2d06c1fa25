// Fetches what a working set names and the cache lacks.
#pragma once

#include "client/fetch/access_history.h"
#include "client/fetch/fetcher.h"
#include "client/fetch/large_files.h"

namespace ahead::client {

class Replay {
 public:
  Replay(Fetcher& fetcher, LargeFiles& large) : fetcher_(fetcher), large_(large) {}

  void start(const WorkingSet& working_set);
  bool busy() const { return in_flight_ > 0; }

 private:
  void pump();
  void fetch(Request::Question question);
  // False if it is not known to be large.
  bool take_if_large(Ino file);

  Fetcher& fetcher_;
  LargeFiles& large_;
  std::deque<Ino> folders_, files_;
  size_t in_flight_ = 0;
  uint64_t bytes_ = 0, large_bytes_ = 0;
};

}  // namespace ahead::client

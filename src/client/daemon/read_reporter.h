// Tells the sequencer of reads that it has not seen as guesses: answers that were given
// under a read lease. It needs to know of them to give a late edit a time that is newer
// than whatever was built from the old content (server/sequencer/timestamps.h). Nobody waits for a
// report, and as in Nagle's algorithm reads gather while one is on its way.
#pragma once

#include <map>
#include <mutex>

#include "client/link/router.h"
#include "fs/guess.h"
#include "wire/local/cache_view.h"
#include "wire/protocol/local.h"

namespace ahead::client {

// Any thread may call it.
class ReadReporter {
 public:
  ReadReporter(asio::io_context& io, Router& router, CacheView cache)
      : io_(io), router_(router), cache_(cache), timer_(io) {}

  void note(const Guess& guess);

 private:
  void add(Ino ino, std::string_view name = {});
  void send();

  asio::io_context& io_;
  Router& router_;
  const Link& link_ = router_.link(VolumeId::root);  // for its clock
  const CacheView cache_;
  asio::steady_timer timer_;

  std::mutex mutex_;  // for the rest
  std::map<std::pair<Ino, std::string>, Time> unsent_;
  bool sending_ = false;
};

}  // namespace ahead::client

// The share's time of day, which is that of the root volume's sequencer.
//
// Clients take every time from that clock. The sequencer of any other volume must use it too: with
// its own two seconds behind, it would take an edit's time to be in the future and set it back, and
// `make` would skip that edit. So a server that holds such a volume keeps asking the root volume's
// sequencer for the time. While that cannot be reached, the steady clock carries the time on, as
// it does in the clients.
#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <atomic>
#include <map>
#include <thread>

#include "server/frontend/directory.h"
#include "wire/net/connection.h"

namespace ahead::server {

// It has a thread of its own, and is safe on any.
class ShareClock {
 public:
  // The one that all the volumes of this server have in common.
  static std::shared_ptr<const ShareClock> of(const Directory& directory, std::shared_ptr<Tls> tls);

  ShareClock(const Directory& directory, std::shared_ptr<Tls> tls);
  ~ShareClock();

  // False for a moment after the start, until it has been told the time or has given up waiting.
  bool is_set() const;
  // By this machine's clock, if it has never been told.
  Time now() const;

 private:
  struct Line {
    std::shared_ptr<Connection> connection;
    std::optional<Clock::time_point> silent_since;  // it was pinged
  };

  void keep_asking();
  void ask(const std::string& address);
  void hear(const std::string& address, const std::string& bytes);

  const Directory& directory_;
  const std::shared_ptr<Tls> tls_;
  const Clock::time_point started_ = Clock::now();
  std::atomic<bool> was_told_ = false;
  std::atomic<Time> offset_ = 0;  // from the steady clock

  // The thread's.
  asio::io_context io_{1};
  asio::steady_timer timer_{io_};
  std::map<std::string, Line> lines_;  // by address
  std::string sequencer_;              // its address
  uint64_t epoch_ = 0;
  Clock::time_point heard_;  // from it
  std::thread thread_;
};

}  // namespace ahead::server

// The share's time of day, which is that of the root volume's sequencer.
//
// Clients take every time from that clock. The sequencer of any other volume must use it too: with
// its own two seconds behind, it would take an edit's time to be in the future and set it back, and
// `make` would skip that edit. So a server that holds such a volume keeps asking the root volume's
// sequencer for the time. While that cannot be reached, the steady clock carries the time on, as
// it does in the clients.
//
// A client may know the time better: it may have heard of a step of that clock first, or this
// server may have started while the root volume was down. One user's word must not set everybody's
// time. So in the first case its batch waits until this has asked again, and in the second its own
// messages alone are judged by its clock.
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
  bool was_told() const { return was_told_; }
  // Whether a question that was asked since then has been answered, or no answer is to be had.
  bool is_checked_since(Clock::time_point then) const;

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
  std::atomic<Time> offset_ = 0;   // from the steady clock
  std::atomic<Time> checked_ = 0;  // when the latest question that has been answered was asked
  // Counted and not timed, so that a server that has been paused asks before it gives up.
  std::atomic<int> rounds_in_vain_ = 0;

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

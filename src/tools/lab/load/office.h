// The way from an office to the servers, for one thread's simulated clients. It delays whole
// messages inside the process. A relay of sockets, as a lab's clients have, would take three
// descriptors for each connection and most of the load's processor time.
#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <map>

#include "tools/lab/link.h"
#include "wire/net/connection.h"

namespace ahead::tools::lab {

// It and its connections are used on that thread only.
class Office {
 public:
  Office(asio::io_context& io, std::shared_ptr<Line> line, Clock::duration round_trip)
      : line_(std::move(line)), round_trip_(round_trip), timer_(io) {}

  Dialer dialer();

 private:
  class DelayedConnection;

  // When that many bytes arrive, if they are sent now.
  Clock::time_point arrival(Direction direction, size_t bytes);
  void at(Clock::time_point due, std::function<void()> step);
  void await_first();

  const std::shared_ptr<Line> line_;
  const Clock::duration round_trip_;
  asio::steady_timer timer_;
  std::multimap<Clock::time_point, std::function<void()>> steps_;
};

}  // namespace ahead::tools::lab

// The link emulator: it relays TCP connections, as a distant line of limited bandwidth would.
#pragma once

#include <array>
#include <atomic>
#include <chrono>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "base/clock.h"
#include "base/fd.h"
#include "wire/net/address.h"

namespace asio {
class io_context;
}

namespace ahead::tools::lab {

enum Direction : uint8_t { kUp, kDown };  // from the side that dialed, and towards it

// Bandwidth, shared by every connection of one link, or of all the links of an office.
class Line {
 public:
  void set_mbit(uint64_t mbit) { mbit_ = mbit; }  // 0: unlimited
  uint64_t mbit() const { return mbit_; }

  // How much a connection may send before the others have a turn.
  size_t quantum() const;

  struct Slot {
    Clock::time_point start, end;
  };
  Slot reserve(Direction direction, size_t bytes, Clock::time_point now);

 private:
  std::atomic<uint64_t> mbit_ = 0;
  std::mutex mutex_;
  std::array<Clock::time_point, 2> free_at_{};
};

// May be called from any thread. Must outlive the running of its io_context.
class Link {
 public:
  Link(asio::io_context& io, std::shared_ptr<Line> line) : io_(io), line_(std::move(line)) {}

  // Joins an accepted socket to a new connection to `target`, whose host is an IP address.
  void relay(Fd accepted, const Address& target);

  // Bytes under way keep their time of arrival, and none overtakes them.
  void set_round_trip(Clock::duration round_trip) { round_trip_ = round_trip; }
  // Nothing is lost, as TCP would send it again: it arrives once the cut has healed.
  void set_cut(Direction direction, bool cut);

  Clock::duration round_trip() const { return round_trip_; }
  bool is_cut(Direction direction) const { return cut_[direction]; }
  uint64_t carried(Direction direction) const { return carried_[direction]; }
  Line& line() const { return *line_; }

 private:
  class Relay;

  asio::io_context& io_;
  std::shared_ptr<Line> line_;
  std::atomic<Clock::duration> round_trip_{};
  std::array<std::atomic<bool>, 2> cut_{};
  std::array<std::atomic<uint64_t>, 2> carried_{};
  std::vector<std::function<void()>> awaiting_heal_;  // only on the link's thread
};

}  // namespace ahead::tools::lab

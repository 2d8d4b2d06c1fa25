#include "tools/lab/link.h"

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <deque>

#include "base/limits.h"

namespace ahead::tools::lab {
namespace {

using asio::ip::tcp;
using namespace std::chrono_literals;

constexpr size_t kSmallestQuantum = 1500, kLargestQuantum = 128 * kKiB;
constexpr Clock::duration kRouterQueue = 5ms;   // how far ahead of the line a connection may be
constexpr size_t kWindowBytes = 64 * kMiB;      // under way on one connection, as TCP limits it
constexpr int kSocketBufferBytes = 128 * kKiB;  // more would be a queue that no real link has

}  // namespace

size_t Line::quantum() const {
  const uint64_t bytes_in_a_millisecond = mbit_ ? mbit_ * 125 : kLargestQuantum;
  return std::clamp<size_t>(bytes_in_a_millisecond, kSmallestQuantum, kLargestQuantum);
}

Line::Slot Line::reserve(Direction direction, size_t bytes, Clock::time_point now) {
  const uint64_t mbit = mbit_;
  if (mbit == 0) return {now, now};
  const std::lock_guard lock(mutex_);
  const Clock::time_point start = std::max(now, free_at_[direction]);
  free_at_[direction] = start + std::chrono::nanoseconds(bytes * 8000 / mbit);
  return {start, free_at_[direction]};
}

// One connection. It lives for as long as something waits on its behalf.
class Link::Relay : public std::enable_shared_from_this<Relay> {
 public:
  Relay(Link& link, Fd accepted)
      : link_(link),
        near_(link.io_, tcp::v4(), accepted.release()),
        far_(link.io_),
        flows_{Flow{kUp, near_, far_}, Flow{kDown, far_, near_}} {}

  // The dialer's kernel has already completed its handshake with ours, so it pays for it here.
  void open(const tcp::endpoint& target) {
    auto again = [self = shared_from_this(), target] { self->open(target); };
    if (link_.is_cut(kUp) || link_.is_cut(kDown)) return link_.awaiting_heal_.push_back(again);
    flows_[kUp].read_timer.expires_after(link_.round_trip());
    flows_[kUp].read_timer.async_wait([self = shared_from_this(), target](std::error_code) {
      self->far_.async_connect(target, [self](std::error_code refused) {
        if (!refused) self->start();
      });
    });
  }

 private:
  struct Packet {
    Clock::time_point due;
    std::string bytes;  // none: the sender has closed
  };

  struct Flow {
    Direction direction;
    tcp::socket& from;
    tcp::socket& to;
    asio::steady_timer read_timer{from.get_executor()};
    asio::steady_timer write_timer{from.get_executor()};
    std::deque<Packet> packets;
    size_t bytes_under_way = 0;
    bool delivering = false;
    bool receiver_full = false;
    bool reading_held = false;  // until the next delivery
    bool receiver_gone = false;
    bool closing_delivered = false;
  };

  using Step = void (Relay::*)(Flow&);

  auto then(Step step, Flow& flow) {
    return [self = shared_from_this(), step, &flow](auto...) { (*self.*step)(flow); };
  }

  void start() {
    for (Flow& flow : flows_) {
      std::error_code ignored;
      flow.from.non_blocking(true, ignored);
      flow.from.set_option(tcp::no_delay(true), ignored);
      flow.from.set_option(tcp::socket::receive_buffer_size(kSocketBufferBytes), ignored);
    }
    for (Flow& flow : flows_) read(flow);
  }

  void read(Flow& flow) {
    if (link_.is_cut(flow.direction))
      return link_.awaiting_heal_.push_back(then(&Relay::read, flow));
    flow.reading_held = flow.receiver_full || flow.bytes_under_way >= kWindowBytes;
    if (flow.reading_held) return;

    char buffer[kLargestQuantum];
    std::error_code error;
    const size_t size = flow.from.read_some(asio::buffer(buffer, link_.line_->quantum()), error);
    if (error == asio::error::would_block) {
      return flow.from.async_wait(tcp::socket::wait_read, then(&Relay::read, flow));
    }
    const Clock::time_point now = Clock::now();
    const Line::Slot slot = link_.line_->reserve(flow.direction, size, now);
    flow.packets.push_back({slot.start + link_.round_trip() / 2, std::string(buffer, size)});
    flow.bytes_under_way += size;
    if (!std::exchange(flow.delivering, true)) deliver(flow);

    if (size == 0) return;
    if (slot.end - kRouterQueue <= now) return asio::post(link_.io_, then(&Relay::read, flow));
    flow.read_timer.expires_at(slot.end - kRouterQueue);
    flow.read_timer.async_wait(then(&Relay::read, flow));
  }

  void deliver(Flow& flow) {
    for (; !flow.packets.empty(); flow.packets.pop_front()) {
      if (link_.is_cut(flow.direction)) {
        return link_.awaiting_heal_.push_back(then(&Relay::resend, flow));
      }
      if (flow.packets.front().due > Clock::now()) {
        flow.write_timer.expires_at(flow.packets.front().due);
        return flow.write_timer.async_wait(then(&Relay::deliver, flow));
      }
      flow.receiver_full = !write(flow, flow.packets.front().bytes);
      hang_up_if_broken();
      if (flow.receiver_full) {
        return flow.to.async_wait(tcp::socket::wait_write, then(&Relay::deliver, flow));
      }
      if (std::exchange(flow.reading_held, false)) asio::post(link_.io_, then(&Relay::read, flow));
    }
    flow.delivering = false;
  }

  // TCP answers bytes for a closed socket with a reset, and etcd's streams, which only write, learn
  // in no other way that their peer has died. The news follows whatever that peer had sent, unless
  // the writer has stopped taking that.
  void hang_up_if_broken() {
    for (const Flow& flow : flows_) {
      const Flow& back = flows_[flow.direction == kUp ? kDown : kUp];
      if (!flow.receiver_gone || link_.is_cut(back.direction)) continue;
      std::error_code ignored;
      if (back.closing_delivered || back.receiver_full) flow.from.close(ignored);
    }
  }

  // Leaves in `bytes` what the receiver has no room for. What is for one that has gone is dropped.
  bool write(Flow& flow, std::string& bytes) {
    std::error_code error;
    if (bytes.empty()) {
      flow.to.shutdown(tcp::socket::shutdown_send, error);
      flow.closing_delivered = true;
      return true;
    }
    size_t size = flow.to.write_some(asio::buffer(bytes), error);
    link_.carried_[flow.direction] += size;
    if (error && error != asio::error::would_block) {
      flow.receiver_gone = true;
      size = bytes.size();
    }
    flow.bytes_under_way -= size;
    return bytes.erase(0, size).empty();
  }

  void resend(Flow& flow) {
    const Clock::time_point arrival = Clock::now() + link_.round_trip() / 2;
    if (!link_.is_cut(flow.direction)) flow.packets.front().due = arrival;
    deliver(flow);
  }

  Link& link_;
  tcp::socket near_, far_;
  std::array<Flow, 2> flows_;
};

void Link::relay(Fd accepted, const Address& target) {
  const tcp::endpoint endpoint(asio::ip::make_address(target.host), target.port);
  asio::post(io_, [this, accepted = std::move(accepted), endpoint]() mutable {
    std::make_shared<Relay>(*this, std::move(accepted))->open(endpoint);
  });
}

void Link::set_cut(Direction direction, bool cut) {
  if (!cut_[direction].exchange(cut) || cut) return;
  asio::post(io_, [this] {
    for (const auto& resume : std::exchange(awaiting_heal_, {})) resume();
  });
}

}  // namespace ahead::tools::lab

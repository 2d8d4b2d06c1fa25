// A link may be late on a busy machine, but never early; only that is asserted.
#include "tools/lab/link.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <future>
#include <thread>

#include "base/limits.h"

namespace ahead::tools::lab {
namespace {

using asio::ip::tcp;
using namespace std::chrono_literals;

std::string receive(const Fd& socket, size_t size) {
  std::string bytes(size, '\0');
  return read_exactly(socket.get(), bytes) ? bytes : "closed";
}

void transmit(const Fd& socket, std::string_view bytes) {
  ASSERT_TRUE(write_all(socket.get(), bytes));
}

bool stays_silent(const Fd& socket) {
  pollfd input{.fd = socket.get(), .events = POLLIN};
  return ::poll(&input, 1, 50) == 0;
}

class LinkTest : public testing::Test {
 protected:
  struct Ends {
    Fd client, server;
  };

  ~LinkTest() override { io.stop(); }

  Ends connect() {
    tcp::socket client(io);
    client.connect(door.local_endpoint());
    link.relay(Fd(door.accept().release()), {"127.0.0.1", door.local_endpoint().port()});
    return {Fd(client.release()), Fd(door.accept().release())};
  }

  asio::io_context io;
  asio::executor_work_guard<asio::io_context::executor_type> busy{io.get_executor()};
  tcp::acceptor door{io, {asio::ip::address_v4::loopback(), 0}};
  Link link{io, std::make_shared<Line>()};
  const Clock::time_point start = Clock::now();
  std::jthread thread{[this] { io.run(); }};
};

TEST_F(LinkTest, ConnectingAndEachExchangeCostARoundTrip) {
  link.set_round_trip(50ms);
  const Ends ends = connect();
  transmit(ends.client, "?");
  transmit(ends.server, receive(ends.server, 1));
  EXPECT_EQ(receive(ends.client, 1), "?");
  EXPECT_GE(Clock::now() - start, 100ms);
}

TEST_F(LinkTest, AShorterDelayKeepsTheOrder) {
  const Ends ends = connect();
  link.set_round_trip(200ms);
  transmit(ends.client, "a");
  std::this_thread::sleep_for(10ms);
  link.set_round_trip(0ms);
  transmit(ends.client, "b");
  EXPECT_EQ(receive(ends.server, 2), "ab");
}

TEST_F(LinkTest, ConnectionsShareTheBandwidth) {
  link.line().set_mbit(80);
  const std::string megabyte(1'000'000, 'x');
  auto transfer = [&](const Ends& ends) {
    const std::jthread sender([&] { transmit(ends.server, megabyte); });
    return receive(ends.client, megabyte.size()) == megabyte;
  };
  auto first = std::async(std::launch::async, transfer, connect());
  EXPECT_TRUE(transfer(connect()) && first.get());
  EXPECT_GE(Clock::now() - start, 199ms);
}

TEST_F(LinkTest, ACutHoldsBytesAndClosingUntilItHeals) {
  Ends ends = connect();
  link.set_cut(kUp, true);
  transmit(ends.server, "down");
  EXPECT_EQ(receive(ends.client, 4), "down");
  transmit(ends.client, "up");
  ends.client = {};
  EXPECT_TRUE(stays_silent(ends.server));

  link.set_cut(kUp, false);
  EXPECT_EQ(receive(ends.server, 2), "up");
  EXPECT_EQ(receive(ends.server, 1), "closed");
}

TEST_F(LinkTest, ASenderThatNeverReadsLearnsThatTheReceiverHasGone) {
  Ends ends = connect();
  transmit(ends.client, "last words");
  ends.client = {};
  const Clock::time_point deadline = Clock::now() + 60s;
  while (::send(ends.server.get(), "?", 1, MSG_NOSIGNAL) == 1) {
    ASSERT_LT(Clock::now(), deadline);
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_EQ(receive(ends.server, 10), "last words");
}

TEST_F(LinkTest, ACutHoldsTheNewsThatTheReceiverHasGone) {
  Ends ends = connect();
  transmit(ends.client, "?");
  EXPECT_EQ(receive(ends.server, 1), "?");
  link.set_cut(kUp, true);
  ends.client = {};
  for (int tries = 0; tries < 20; ++tries) {
    EXPECT_EQ(::send(ends.server.get(), "?", 1, MSG_NOSIGNAL), 1);
    std::this_thread::sleep_for(2ms);
  }
}

TEST_F(LinkTest, AReceiverThatDoesNotReadStopsTheSender) {
  const Ends ends = connect();
  const std::string piece(64 * kKiB, 'x');
  size_t sent = 0;
  for (pollfd room{.fd = ends.client.get(), .events = POLLOUT}; ::poll(&room, 1, 100) > 0;) {
    sent += std::max(0L, ::send(room.fd, piece.data(), piece.size(), MSG_DONTWAIT));
    ASSERT_LT(sent, 60 * kMiB);
  }
  EXPECT_EQ(receive(ends.server, sent).size(), sent);
}

}  // namespace
}  // namespace ahead::tools::lab

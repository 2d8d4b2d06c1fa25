#include "client/link/link.h"

#include <gtest/gtest.h>

#include "wire/trust/authority.h"

namespace ahead::client {
namespace {

using namespace std::chrono_literals;

// Keeps what is sent on it. The test plays the server.
struct FakeConnection final : Connection {
  FakeConnection(asio::io_context& context, Handlers own)
      : context(context), handlers(std::move(own)) {}

  void send(Message message, Lane) override {
    sent.push_back(*decode<ToServer>(message.payload()));
  }
  size_t queued_bytes() const override { return 0; }
  void pause_reading() override {}
  void resume_reading() override {}
  void close() override { is_closed = true; }
  void finish() override {}
  const Principal& peer() const override { return principal; }
  const std::string& peer_address() const override { return principal.name; }
  const std::string& route() const override { return principal.name; }
  uint64_t bytes_sent() const override { return has_connected; }
  uint64_t bytes_received() const override { return 0; }
  Clock::time_point last_heard() const override { return {}; }
  asio::io_context& io() const override { return context; }

  void answer(Pong pong) { handlers.on_message(encode(ToClient(std::move(pong)))); }

  asio::io_context& context;
  Handlers handlers;
  Principal principal;
  std::vector<ToServer> sent;
  bool has_connected = false, is_closed = false;
};

class LinkTest : public testing::Test {
 protected:
  LinkTest() {
    run_until([&] { return dialled.size() == 2; });
  }

  void run_until(const std::function<bool()>& done) {
    while (!done()) io.run_one();
  }

  FakeConnection& open_follower(const std::string& address, bool will_tell) {
    FakeConnection& server = *dialled[address].front();
    server.handlers.on_open();
    EXPECT_TRUE(std::get<Ping>(server.sent.back()).wants_news);
    server.answer({.will_tell = will_tell});
    return server;
  }

  FakeConnection& join_sequencer(FormatVersion version) {
    FakeConnection& server = open_follower("a:1", true);
    server.answer(sequencers_pong());
    server.handlers.on_message(encode(ToClient(Welcome{.epoch = 2, .version = version})));
    return server;
  }
  static Pong sequencers_pong() {
    return {
        .sent = Clock::now().time_since_epoch().count(), .now = wall_time().count(), .epoch = 2};
  }

  asio::io_context io;
  std::map<std::string, std::vector<std::shared_ptr<FakeConnection>>> dialled;
  Link link{io,
            {.tls = *Tls::create(*Authority::create().issue_user("alice", {})),
             .servers = {"a:1", "b:1"},
             .on_welcome = [](const Welcome&) { return Status(); },
             .dialer =
                 [this](asio::io_context&, auto, const std::string& address, auto handlers) {
                   return dialled[address].emplace_back(
                       std::make_shared<FakeConnection>(io, std::move(handlers)));
                 }}};
};

TEST_F(LinkTest, PollsOnlyAFollowerThatWouldNotTellOfItsOffice) {
  const Clock::time_point began = Clock::now();
  const FakeConnection &newer = open_follower("a:1", true), &older = open_follower("b:1", false);
  run_until([&] { return older.sent.size() >= 5; });
  EXPECT_LE(std::ssize(newer.sent), 1 + (Clock::now() - began) / 1s);
}

TEST_F(LinkTest, GreetsAFollowerThatTellsOfItsOfficeAndLeavesItsWaitOutOfTheRoundTrip) {
  FakeConnection& server = open_follower("a:1", true);
  const Clock::time_point began = Clock::now();
  server.answer({.sent = began.time_since_epoch().count() - kSecond - 60 * kMillisecond,
                 .now = wall_time().count(),
                 .epoch = 2,
                 .held = kSecond});
  EXPECT_TRUE(std::holds_alternative<Hello>(server.sent.back()));
  EXPECT_GE(link.timing().round_trip(), 60 * kMillisecond);
  EXPECT_LE(link.timing().round_trip(), 60 * kMillisecond + (Clock::now() - began).count());
}

TEST_F(LinkTest, AsksAgainIfTheNewsAnswersAnOldPing) {
  FakeConnection& server = open_follower("a:1", true);
  server.answer({.epoch = 2, .held = 3600 * kSecond});
  ASSERT_EQ(server.sent.size(), 2u);
  EXPECT_TRUE(std::holds_alternative<Ping>(server.sent.back()));
  EXPECT_EQ(link.timing().round_trip(), 0);
}

TEST_F(LinkTest, DialsAgainOnlyWhereTcpHasNotConnected) {
  dialled["a:1"].front()->has_connected = true;
  run_until([&] { return dialled["b:1"].size() == 2; });
  EXPECT_EQ(dialled["a:1"].size(), 1u);
}

TEST_F(LinkTest, LeavesAGroupThatSendsItOnAtOnce) {
  FakeConnection& server = *dialled["a:1"].front();
  server.handlers.on_open();
  server.answer({.elsewhere = {"c:1"}});
  EXPECT_TRUE(server.is_closed);
  run_until([&] { return dialled.contains("c:1"); });
}

TEST_F(LinkTest, LearnsFromAPongThatTheVersionHasRisen) {
  FakeConnection& server = join_sequencer(kOldestVersion);
  Pong pong = sequencers_pong();
  pong.version = kNewestVersion;
  server.answer(pong);
  server.answer(sequencers_pong());  // which names no version
  EXPECT_EQ(link.version(), kNewestVersion);
}

TEST_F(LinkTest, DialsTheMembersThatItWasToldOfOnlyOnceItsSequencerIsLost) {
  FakeConnection& server = join_sequencer(kNewestVersion);
  Pong pong = sequencers_pong();
  pong.members = {"a:1", "c:1"};
  server.answer(pong);
  io.poll();
  EXPECT_FALSE(dialled.contains("c:1"));
  server.principal.name = "a:1";
  server.handlers.on_close({ECONNRESET, "a:1: reset"});
  run_until([&] { return dialled.contains("c:1"); });
}

}  // namespace
}  // namespace ahead::client

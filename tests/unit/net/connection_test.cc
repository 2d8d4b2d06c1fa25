#include "wire/net/connection.h"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <netinet/tcp.h>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/post.hpp>
#include <asio/write.hpp>
#include <random>

#include "base/log.h"
#include "wire/trust/authority.h"

namespace ahead {
namespace {

std::string noise(size_t size) {
  std::mt19937 random(size);
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

// One end of a connection, and all that has happened to it.
struct End {
  std::shared_ptr<Connection> connection;
  std::vector<std::string> messages;
  std::optional<Error> closed;
  int drains = 0;

  Connection::Handlers handlers() {
    return {.on_message = [this](std::string message) { messages.push_back(std::move(message)); },
            .on_drained = [this] { drains++; },
            .on_close = [this](Error why) { closed = std::move(why); }};
  }
};

class ConnectionTest : public testing::Test {
 protected:
  void SetUp() override { listen_as(server_tls); }

  void listen_as(std::shared_ptr<Tls> tls) {
    listener = std::move(
        *Listener::open(io, std::move(tls), {.address = "127.0.0.1:0", .on_accept = [this](auto c) {
                                               server.connection = c;
                                               return server.handlers();
                                             }}));
  }

  void connect(End& end, const Credentials& credentials) {
    end.connection =
        dial(io, *Tls::create(credentials), concat("localhost:", listener->port()), end.handlers());
  }

  void connect() {
    connect(client, alice);
    run_until([&] { return server.connection != nullptr; });
  }

  void run_until(const std::function<bool()>& done) {
    while (!done()) ASSERT_GT(io.run_one_for(std::chrono::seconds(60)), 0);
  }

  asio::io_context io;
  Authority authority = Authority::create();
  Credentials alice = *authority.issue_user(
      "alice", {{.uid = 1000, .gid = 100, .group_count = 2, .groups = {7, 9}}});
  std::shared_ptr<Tls> server_tls = *Tls::create(*authority.issue_server(1, {}));
  std::unique_ptr<Listener> listener;
  End client, server;
};

TEST_F(ConnectionTest, EachEndLearnsWhoTheOtherIs) {
  connect();
  const Principal& user = server.connection->peer();
  EXPECT_FALSE(user.is_server());
  EXPECT_EQ(user.name, "alice");
  EXPECT_EQ(user.user.uid, 1000);
  EXPECT_EQ(user.user.gid, 100);
  EXPECT_TRUE(user.user.in_group(9));
  EXPECT_EQ(user.serial, alice.holder()->serial);
  EXPECT_TRUE(client.connection->peer().is_server());
}

TEST_F(ConnectionTest, AHandshakeThatIsLostEndsSoonerThanOneThatWaitsForItsTurn) {
  const asio::ip::tcp::endpoint anywhere(asio::ip::address_v4::loopback(), 0);
  asio::ip::tcp::acceptor busy(io, anywhere), cut_off(io, anywhere);
  sock_filter drop_data[] = {BPF_STMT(BPF_LD | BPF_B | BPF_ABS, offsetof(tcphdr, th_flags)),
                             BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, TH_PUSH, 0, 1),
                             BPF_STMT(BPF_RET | BPF_K, 0), BPF_STMT(BPF_RET | BPF_K, UINT32_MAX)};
  const sock_fprog filter{std::size(drop_data), drop_data};
  if (::setsockopt(cut_off.native_handle(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter))
    GTEST_SKIP() << "this user may not filter a socket";

  End waiting, lost;
  const auto tls = *Tls::create(alice);
  waiting.connection = dial(io, tls, concat(busy.local_endpoint()), waiting.handlers());
  run_until([&] { return waiting.connection->bytes_sent() > 0; });
  lost.connection = dial(io, tls, concat(cut_off.local_endpoint()), lost.handlers());
  run_until([&] { return lost.closed || waiting.closed; });
  ASSERT_FALSE(waiting.closed);
  EXPECT_EQ(lost.closed->code, ETIMEDOUT);
}

TEST_F(ConnectionTest, ConnectionsBeyondTheLimitWaitForOneToEnd) {
  std::vector<std::weak_ptr<Connection>> accepted;
  listener = std::move(*Listener::open(
      io, server_tls,
      {.address = "127.0.0.1:0",
       .on_accept =
           [&](auto connection) { return accepted.push_back(connection), server.handlers(); },
       .offload = [this](std::function<void()> step) { asio::post(io, std::move(step)); },
       .most_connections = 1}));
  End second;
  connect(client, alice);
  run_until([&] { return accepted.size() == 1; });
  connect(second, alice);
  io.run_for(std::chrono::milliseconds(300));
  EXPECT_EQ(accepted.size(), 1);
  client.connection->close();
  run_until([&] { return accepted.size() == 2; });
}

TEST_F(ConnectionTest, AStrangersIdleSocketsMakeWayForAUser) {
  constexpr size_t kRoom = 40;
  listener = std::move(*Listener::open(io, server_tls,
                                       {.address = "127.0.0.1:0",
                                        .on_accept =
                                            [&](auto connection) {
                                              server.connection = connection;
                                              return server.handlers();
                                            },
                                        .most_connections = kRoom}));
  std::vector<asio::ip::tcp::socket> idle;
  while (idle.size() < 2 * kRoom) {
    idle.emplace_back(io).connect({asio::ip::make_address("127.0.0.1"), listener->port()});
  }
  connect(client, alice);
  // Without eviction the user would get in only when the idle sockets time out.
  const auto deadline = Clock::now() + std::chrono::seconds(kHandshakeSeconds / 2);
  run_until([&] { return server.connection || Clock::now() > deadline; });
  EXPECT_TRUE(server.connection);
}

TEST_F(ConnectionTest, ALargeMessageIsNotReadOrExpandedUntilItsReceiverHasRoom) {
  bool has_room = false;
  size_t held = 0, refusals = 0;
  listener = std::move(
      *Listener::open(io, server_tls, {.address = "127.0.0.1:0", .on_accept = [&](auto connection) {
                                         server.connection = connection;
                                         Connection::Handlers handlers = server.handlers();
                                         handlers.may_hold = [&](size_t bytes) {
                                           if (has_room) held = bytes;
                                           refusals += !has_room;
                                           return has_room;
                                         };
                                         return handlers;
                                       }}));
  connect();
  for (const std::string& large : {noise(kMiB), std::string(kMaxMessageBytes, 'x')}) {
    has_room = false, refusals = 0;
    client.connection->send(noise(kUrgentBatchBytes));
    client.connection->send(large);
    run_until([&] { return refusals > 0; });
    EXPECT_EQ(server.messages.size(), 1);
    has_room = true;
    server.connection->resume_reading();
    run_until([&] { return server.messages.size() == 2; });
    EXPECT_TRUE(std::exchange(server.messages, {})[1] == large);
    EXPECT_EQ(held, 0);
  }
}

TEST_F(ConnectionTest, MessagesOfEverySizeArriveInOrder) {
  const std::vector<std::string> sent = {
      "", "a", noise(16381), noise(16382), std::string(kMaxMessageBytes, 'x'), noise(3 * kMiB), ""};
  connect(client, alice);
  for (const std::string& message : sent) client.connection->send(message);
  run_until([&] { return server.messages.size() == sent.size(); });
  EXPECT_TRUE(server.messages == sent);
  EXPECT_EQ(client.connection->bytes_sent(), server.connection->bytes_received());
  EXPECT_LT(client.connection->bytes_sent(), 4 * kMiB);
}

TEST_F(ConnectionTest, AnUrgentMessageOvertakesAHalfSentOne) {
  connect();
  client.connection->send(noise(16 * kMiB), Lane::bulk);
  run_until([&] { return server.connection->bytes_received() > kMiB; });
  client.connection->send(std::string("urgent"));
  run_until([&] { return server.messages.size() == 2; });
  EXPECT_EQ(server.messages[0], "urgent");
  EXPECT_TRUE(server.messages[1] == noise(16 * kMiB));
}

TEST_F(ConnectionTest, APausedReaderHoldsTheSenderBack) {
  connect();
  server.connection->pause_reading();
  const Message piece = noise(kMiB);
  for (int i = 0; i < 32; i++) client.connection->send(piece, Lane::bulk);
  io.run_for(std::chrono::milliseconds(100));
  EXPECT_TRUE(server.messages.empty());
  EXPECT_TRUE(client.connection->backlogged());

  server.connection->resume_reading();
  run_until([&] { return server.messages.size() == 32; });
  EXPECT_EQ(client.drains, 1);
}

TEST_F(ConnectionTest, FinishSendsWhatIsQueued) {
  connect();
  client.connection->send(noise(kMiB));
  server.connection->send(noise(2 * kMiB));
  server.connection->finish();
  run_until([&] { return client.closed && server.closed; });
  EXPECT_EQ(client.messages.size(), 1);
  EXPECT_EQ(server.closed->code, ECANCELED);
}

TEST_F(ConnectionTest, AStrangerIsKeptOut) {
  Credentials stranger = *Authority::create().issue_user("alice", {{.uid = 1000}});
  stranger.servers_authority = alice.servers_authority;
  connect(client, stranger);
  client.connection->send(std::string("let me in"));
  run_until([&] { return client.closed.has_value(); });
  EXPECT_EQ(client.closed->code, EACCES) << client.closed->message;
  EXPECT_EQ(server.connection, nullptr);
}

TEST_F(ConnectionTest, AUserCannotPoseAsAServer) {
  listen_as(*Tls::create(*authority.issue_user("mallory", {{.uid = 0}})));
  connect(client, alice);
  run_until([&] { return client.closed.has_value(); });
  EXPECT_EQ(client.closed->code, EACCES) << client.closed->message;
}

TEST_F(ConnectionTest, RevocationEndsAConnectionAndRefusesTheNext) {
  connect();
  server_tls->revoke(alice.holder()->serial);
  client.connection->send(std::string("still here"));
  run_until([&] { return client.closed.has_value(); });
  EXPECT_TRUE(server.messages.empty());

  End again;
  connect(again, alice);
  run_until([&] { return again.closed.has_value(); });
  EXPECT_TRUE(again.closed->message.ends_with("our credentials have been revoked"));
}

TEST_F(ConnectionTest, GarbageHarmsNoOtherConnection) {
  connect();
  asio::ip::tcp::socket vandal(io);
  vandal.connect({asio::ip::address_v4::loopback(), listener->port()});
  asio::write(vandal, asio::buffer(noise(4096)));
  client.connection->send(std::string("hello"));
  run_until([&] { return !server.messages.empty(); });
  EXPECT_FALSE(server.closed);
}

TEST_F(ConnectionTest, NobodyListeningIsAnError) {
  const uint16_t port = listener->port();
  listener.reset();
  dial(io, *Tls::create(alice), concat("127.0.0.1:", port), client.handlers());
  run_until([&] { return client.closed.has_value(); });
  EXPECT_EQ(client.closed->code, ECONNREFUSED);
}

TEST_F(ConnectionTest, ExpiredCredentialsAreReportedAtOnce) {
  const auto expired = Tls::create(*authority.issue_user("bob", {}, std::chrono::days(-1)));
  ASSERT_FALSE(expired);
  EXPECT_TRUE(expired.error().message.ends_with("expired"));
}

TEST_F(ConnectionTest, AMessageThatIsTooLargeClosesItsConnectionAndNothingFollowsIt) {
  connect();
  client.connection->send(std::string(kMaxMessageBytes + 1, 'x'));
  client.connection->send(std::string("later"));
  run_until([&] { return client.closed && server.closed; });
  EXPECT_EQ(client.closed->code, EMSGSIZE);
  EXPECT_TRUE(server.messages.empty());
}

}  // namespace
}  // namespace ahead

// A second connection, for what is fetched in bulk. TCP delivers in order, so on the first a
// verdict would wait for every lost packet of a download to be sent again. It goes to any server,
// so that reading spreads over all of them. If the sequencer is crowded it goes to a follower, and
// takes every fetch and the change stream. Whatever that server refuses, or is slow with, goes back
// to the first connection.
//
// A crowd's connections to followers outlast a failover, since their handshakes would cost the
// servers more than the backlog does.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <random>
#include <set>

#include "base/clock.h"
#include "client/link/session.h"
#include "client/link/timing.h"
#include "wire/net/connection.h"

namespace ahead::client {

// Lives on its link's thread.
class Replica {
 public:
  struct Options {
    std::shared_ptr<Tls> tls;
    std::function<std::vector<std::string>()> servers;  // that are believed to hold the volume
    const Timing& timing;
    std::function<void(Request, Session::OnReply)> ask_sequencer;
    std::function<void(const ToServer&)> tell_sequencer;
    std::function<bool()> is_sequencer_late;  // or lost: it would do no better than a slow follower
    std::function<void(Changes)> on_changes;
    LogPoints& seen;  // the link's
    Dialer dialer = dial;
  };

  Replica(asio::io_context& io, Options options)
      : options_(std::move(options)), io_(io), timer_(io) {}

  // A sequencer has welcomed the session; `crowd` is as in its Welcome.
  void begin(const std::string& sequencer, Subscribe stream, uint32_t crowd);
  // That sequencer is lost. A follower's connection is kept for a while, for the next begin().
  void suspend();
  void end();

  // Whether to ask() this now. If only a connection is lacking, one is begun for next time.
  bool takes(const Request& request);
  void ask(Request request, Session::OnReply on_reply);
  // Sends a message that has no answer, if there is a connection.
  void tell(const ToServer& message) {
    if (open_) send(message);
  }
  // The session now watches these. Returns whether the sequencer need not be told.
  bool watch(const std::vector<Ino>& folders);

  uint64_t bytes_sent() const;
  uint64_t bytes_received() const;

 private:
  struct Open {
    Request request;
    Session::OnReply on_reply;
  };

  // Empty if every server has failed since it last rested.
  std::string choose();
  void dial_one();
  void opened();
  void receive(const std::string& bytes);
  void on_reply(Reply reply);
  void hang_up();
  void closed();
  std::vector<Ino> note_watched(const std::vector<Ino>& folders);
  void subscribe(const std::function<void(const ToServer&)>& tell) const;
  void send(const ToServer& message) { connection_->send(encode(message)); }
  void expect_answer();
  void check_in(Clock::duration delay);
  void check();
  Clock::duration patience() const;
  Clock::duration jitter();

  const Options options_;
  asio::io_context& io_;
  asio::steady_timer timer_;
  std::minstd_rand random_{std::random_device{}()};

  std::string sequencer_;         // empty while there is none
  std::string chosen_;            // may be the sequencer, which then keeps its share
  std::set<std::string> failed_;  // since it last rested; a lost sequencer is one
  uint32_t crowd_ = 0;
  std::optional<Subscribe> stream_;  // if there is a crowd
  absl::flat_hash_set<Ino> watched_;

  std::shared_ptr<Connection> connection_;
  bool open_ = false, hung_up_ = false;
  bool is_ended_ = false;   // the connection is closing by end(), and not for a fault of its server
  bool streaming_ = false;  // the changes come from here, and not from the sequencer
  Clock::time_point next_dial_;
  // While there is no sequencer, or the chosen server has become it.
  std::optional<Clock::time_point> kept_until_;
  std::optional<Clock::time_point> awaited_since_;
  std::map<uint64_t, Open> requests_;
  uint64_t last_request_ = 0;
  uint64_t closed_sent_ = 0, closed_received_ = 0;
};

}  // namespace ahead::client

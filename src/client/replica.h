// Takes the blocks of large files from one server that need not be the sequencer, so that reading
// spreads over all of them. It only ever saves the sequencer work: whatever the server refuses, or
// is slow with, is passed on to the sequencer.
#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>

#include "base/clock.h"
#include "client/session.h"
#include "net/connection.h"

namespace ahead {

// Lives on its link's thread.
class Replica {
 public:
  using PassOn = std::function<void(Request::Question, Lane, Session::OnReply)>;

  Replica(asio::io_context& io, std::shared_ptr<Tls> tls, std::string address, PassOn pass_on)
      : tls_(std::move(tls)),
        address_(std::move(address)),
        pass_on_(std::move(pass_on)),
        timer_(io),
        io_(io) {}

  const std::string& address() const { return address_; }

  // Whether to ask() this now. If only a connection is lacking, one is begun for next time.
  bool takes(const Request::Question& question);
  // `patience` is for each silence.
  void ask(Request::Question question, Lane lane, Session::OnReply on_reply,
           Clock::duration patience);
  void close();

  uint64_t bytes_sent() const;
  uint64_t bytes_received() const;

 private:
  struct Open {
    Request request;
    Session::OnReply on_reply;
  };

  void receive(const std::string& bytes);
  void closed();
  void watch(Clock::duration patience);
  void pass_on(Open open);

  const std::shared_ptr<Tls> tls_;
  const std::string address_;
  const PassOn pass_on_;
  asio::steady_timer timer_;
  asio::io_context& io_;

  std::shared_ptr<Connection> connection_;
  bool open_ = false;
  Clock::time_point next_dial_;
  std::map<uint64_t, Open> requests_;
  uint64_t last_request_ = 0;
  uint64_t closed_sent_ = 0, closed_received_ = 0;
};

}  // namespace ahead

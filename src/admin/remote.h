// Talking to one particular server from a command, which can afford to block.
#pragma once

#include <asio/io_context.hpp>
#include <deque>

#include "net/connection.h"
#include "protocol/messages.h"

namespace ahead {

class Remote {
 public:
  using Duration = std::chrono::steady_clock::duration;

  // `patience` is for each silence.
  Remote(std::shared_ptr<Tls> tls, const std::string& address, Duration patience);

  Result<Pong> ping();

 private:
  template <class Answer>
  Result<Answer> exchange(const ToServer& message);

  asio::io_context io_{1};
  const Duration patience_;
  std::deque<std::string> inbox_;
  std::optional<Error> closed_;
  const std::string address_;
  const std::shared_ptr<Connection> connection_;
};

}  // namespace ahead

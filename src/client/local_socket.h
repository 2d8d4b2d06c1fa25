// The daemon's end of a connection on its Unix socket, framed as protocol/local.h says.
#pragma once

#include <asio/local/stream_protocol.hpp>
#include <functional>

#include "protocol/local.h"

namespace ahead {

class LocalSocket : public std::enable_shared_from_this<LocalSocket> {
 public:
  using Socket = asio::local::stream_protocol::socket;

  explicit LocalSocket(Socket socket) : socket_(std::move(socket)) {}

  // `on_close` is called once, after every whole message that arrived. A malformed one closes it.
  void start(std::function<void(ToDaemon&)> on_message, std::function<void()> on_close);
  void send(const ToJob& message);

 private:
  void read();
  bool deliver();
  void write();

  Socket socket_;
  std::function<void(ToDaemon&)> on_message_;
  std::function<void()> on_close_;
  std::string in_;
  size_t filled_ = 0;
  std::string out_, writing_;
};

}  // namespace ahead

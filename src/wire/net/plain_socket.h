// Messages on a socket without TLS: each is a 32-bit little-endian length, then that many bytes.
#pragma once

#include <asio/generic/stream_protocol.hpp>
#include <functional>

namespace ahead::inline wire {

// Lives on its socket's thread, and stays alive until it is closed.
class PlainSocket : public std::enable_shared_from_this<PlainSocket> {
 public:
  using Socket = asio::generic::stream_protocol::socket;

  struct Handlers {
    std::function<bool(std::string_view)> on_message;  // false closes the socket
    std::function<void()> on_close;  // once, after every whole message that was admitted
    std::function<void()> on_sent;   // some of what was unsent has left, or has been dropped
    // Asked before a message of this length is read. After false, nothing is until resume(). If the
    // peer hangs up meanwhile, what is unread is dropped.
    std::function<bool(size_t)> admit;
  };

  explicit PlainSocket(Socket socket) : socket_(std::move(socket)) {}

  void start(Handlers handlers);
  void send(std::string_view message);
  // Sends an empty message that carries a descriptor. Nothing else may be waiting to be sent.
  bool send_descriptor(int fd);
  size_t unsent_bytes() const { return out_.size() + writing_.size(); }
  void resume();
  void close();

 private:
  void deliver();
  void watch_for_hang_up();
  void make_room(size_t bytes);
  void finish();
  void write();

  Socket socket_;
  Handlers handlers_;
  std::string in_;
  size_t taken_ = 0, filled_ = 0;
  bool is_admitted_ = false;  // the message at `taken_`
  bool is_paused_ = false;
  bool is_watching_ = false;  // for a hang-up
  std::string out_, writing_;
};

}  // namespace ahead::inline wire

// A client's connection to its office cache. Whatever the cache does or fails to do, every question
// is answered before long, and a blob that comes was encrypted by somebody who knew its secret.
#pragma once

#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <map>
#include <span>

#include "base/clock.h"
#include "client/office/messages.h"
#include "wire/net/plain_socket.h"
#include "wire/protocol/messages.h"

namespace ahead::client::office {

// Lives on one io_context's thread, and is destroyed only once that has stopped.
class OfficeLink {
 public:
  struct Answer {
    size_t index = 0;                 // in the secrets that were asked for
    std::optional<std::string> blob;  // if there is none, fetch it elsewhere and put() it
  };
  using OnAnswers = std::function<void(std::vector<Answer>)>;

  // `address` is "host:port", or the path of a Unix socket.
  OfficeLink(asio::io_context& io, std::string address);

  bool connected() const { return socket_ != nullptr; }
  const std::string& address() const { return address_; }
  uint64_t bytes_received() const { return bytes_received_; }

  // Only while connected. Each is answered once, and not before this returns.
  void get(std::span<const Hash> secrets, OnAnswers on_answers);
  // An empty blob says that it could not be had.
  void put(const Hash& secret, std::string_view blob);

 private:
  struct OpenGet {
    size_t first_index = 0;
    std::map<uint32_t, Hash> unanswered;
    OnAnswers on_answers;
    Clock::time_point sent;
  };

  void connect();
  void begin(PlainSocket::Socket socket);
  void connect_later();
  bool receive(std::string_view bytes);
  void lost();
  void watch();
  void flush_puts();

  asio::io_context& io_;
  std::string address_;
  asio::ip::tcp::resolver resolver_;
  asio::steady_timer timer_;
  std::shared_ptr<PlainSocket> socket_;
  Clock::time_point last_heard_;
  std::map<uint64_t, OpenGet> gets_;
  uint64_t last_id_ = 0;
  std::vector<Put> puts_;
  size_t put_bytes_ = 0;
  uint64_t bytes_received_ = 0;
};

}  // namespace ahead::client::office

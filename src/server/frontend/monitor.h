#pragma once

#include <asio/ip/tcp.hpp>
#include <deque>

#include "server/frontend/services.h"

namespace ahead::server {

// Plain HTTP for monitoring: /metrics in Prometheus's format, and /health, which is 200 while the
// store is sound and a sequencer is known, and 503 otherwise. Neither shows a name or a user.
class Monitor {
 public:
  // Destroy it only once `io` has stopped.
  static Result<std::unique_ptr<Monitor>> open(asio::io_context& io, const std::string& address,
                                               Services& services);

 private:
  struct Exchange;

  Monitor(asio::ip::tcp::acceptor acceptor, Services& services)
      : acceptor_(std::move(acceptor)), services_(services) {}

  void accept();
  void make_room();
  void serve(const std::shared_ptr<Exchange>& exchange);
  std::string respond(std::string_view request) const;
  std::string metrics() const;

  asio::ip::tcp::acceptor acceptor_;
  Services& services_;
  std::deque<std::weak_ptr<Exchange>> exchanges_;  // oldest first
};

}  // namespace ahead::server

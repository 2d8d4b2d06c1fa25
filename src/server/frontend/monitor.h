#pragma once

#include <asio/ip/tcp.hpp>
#include <deque>

#include "server/frontend/services.h"

namespace ahead::server {

// Plain HTTP for monitoring: /metrics in Prometheus's format, and /health, which is 200 while the
// store is sound and a sequencer is known, and 503 otherwise. Neither shows a name or a user.
class Monitor {
 public:
  struct Health {
    bool is_well = false;
    std::string state;  // one line, for a person
  };
  struct Pages {
    std::function<std::string()> metrics;
    std::function<Health()> health;
  };

  // Those of a server that serves.
  static Pages pages_of(Services& services);
  // Of a server of either site. `cut_at` is 0 if no cut is complete.
  static std::string describe_standby(Time cut_at);

  // Destroy it only once `io` has stopped.
  static Result<std::unique_ptr<Monitor>> open(asio::io_context& io, const std::string& address,
                                               Pages pages);

 private:
  struct Exchange;

  Monitor(asio::ip::tcp::acceptor acceptor, Pages pages)
      : acceptor_(std::move(acceptor)), pages_(std::move(pages)) {}

  void accept();
  void make_room();
  void serve(const std::shared_ptr<Exchange>& exchange);
  std::string respond(std::string_view request) const;
  static Health health(const Services& services);
  static std::string metrics(const Services& services);

  asio::ip::tcp::acceptor acceptor_;
  const Pages pages_;
  std::deque<std::weak_ptr<Exchange>> exchanges_;  // oldest first
};

}  // namespace ahead::server

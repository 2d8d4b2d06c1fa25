// Asks servers things on behalf of a command-line tool.
#pragma once

#include <thread>

#include "server/cluster/peers/link.h"

namespace ahead::server::cluster {

class Caller {
 public:
  // Only a server's credentials are let in.
  explicit Caller(std::shared_ptr<Tls> tls);
  ~Caller();

  template <class R>
  Pending<R> ask(const std::string& address, const R& request) {
    return link_to(address).ask(request);
  }

  // Asks all of them at once. The answers are in the same order.
  std::vector<Result<Report>> reports(const std::vector<std::string>& addresses,
                                      std::chrono::milliseconds timeout);

 private:
  PeerLink& link_to(const std::string& address);

  const std::shared_ptr<Tls> tls_;
  const std::unique_ptr<asio::io_context> io_;
  std::map<std::string, std::shared_ptr<PeerLink>> links_;
  std::thread thread_;
};

}  // namespace ahead::server::cluster

// Renews the daemon's certificate once half of its lifetime has passed: see wire/trust/renewal.h.
#pragma once

#include <asio/steady_timer.hpp>

#include "client/daemon/engine.h"

namespace ahead::client {

// On the engine's thread. Connections that are dialled later take the renewal from the folder.
class CertificateRenewal {
 public:
  CertificateRenewal(asio::io_context& io, Engine& engine, std::string credentials_folder)
      : timer_(io), engine_(engine), folder_(std::move(credentials_folder)) {}

  // Once the servers have answered. It looks now, and every hour from then on.
  void keep_renewing();

 private:
  Status save(std::string renewal) const;

  asio::steady_timer timer_;
  Engine& engine_;
  const std::string folder_;
};

}  // namespace ahead::client

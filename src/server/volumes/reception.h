// Answers the connections to the clients' port that no volume's server takes:
//
//  - A client that asks for a volume which is not served here is told where it is.
//  - A server or an administrator at the control address has its requests passed on.
#pragma once

#include <asio/io_context.hpp>
#include <asio/thread_pool.hpp>
#include <map>
#include <thread>

#include "server/volumes/resident.h"

namespace ahead::server::volumes {

class Reception {
 public:
  struct Services {
    // On a pool of threads. `name` is what followed the control address, if anything did.
    std::function<Result<std::string>(const std::string& name, const cluster::PeerCall&)> control;
    std::function<bool(VolumeId)> is_served;
    std::function<void(VolumeId)> wake = [](VolumeId) {};
    std::vector<std::string> main_site;  // where a standby sends its clients
  };

  Reception(const Premises& premises, Services services)
      : premises_(premises), services_(std::move(services)) {}
  ~Reception();

  Status open();

 private:
  Connection::Handlers greet(const std::shared_ptr<Connection>& connection);
  void on_call(const std::shared_ptr<Connection>& connection, std::string name,
               std::string message);
  void on_stray(Connection& connection, const std::string& message);

  const Premises& premises_;
  const Services services_;
  std::map<uint32_t, unsigned> connections_of_;  // by uid
  asio::io_context io_{1};
  asio::thread_pool workers_{8};
  // Every client asks the first group where each of its volumes is.
  asio::thread_pool greeters_{(premises_.config.threads + 1) / 2};
  std::unique_ptr<Listener> listener_;
  std::thread thread_;
};

}  // namespace ahead::server::volumes

#include "server/cluster/peers/caller.h"

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>

namespace ahead::server::cluster {

Caller::Caller(std::shared_ptr<Tls> tls)
    : tls_(std::move(tls)),
      io_(std::make_unique<asio::io_context>()),
      thread_([this, busy = asio::make_work_guard(*io_)] { io_->run(); }) {}

Caller::~Caller() {
  for (const auto& [address, link] : links_) link->hang_up();
  io_->stop();
  thread_.join();
  io_->restart();
  io_->poll();
}

std::shared_ptr<PeerLink> Caller::link_to(const std::string& address) {
  auto& link = links_[address];
  if (!link) link = std::make_shared<PeerLink>(*io_, tls_, address);
  return link;
}

}  // namespace ahead::server::cluster

#pragma once

#include <asio/thread_pool.hpp>
#include <future>

#include "wire/net/connection.h"

namespace ahead::client {

// Makes and compresses large messages on threads of its own, so that the link's thread stays free
// for small ones. They leave in the bulk lane, in the order of the calls.
class Packer {
 public:
  void send(std::shared_ptr<Connection> connection, std::function<std::string()> make);
  // For other work on large files.
  asio::thread_pool& threads() { return threads_; }

 private:
  std::shared_future<void> latest_;
  asio::thread_pool threads_{3};
};

}  // namespace ahead::client

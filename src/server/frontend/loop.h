#pragma once

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <thread>

namespace ahead::server {

// A thread that serves some of the connections.
struct Loop {
  struct Context : asio::io_context {
    using io_context::io_context;
    using io_context::shutdown;
  };

  Context io{1};
  std::jthread thread{[this] {
    pthread_setname_np(pthread_self(), "connections");
    const auto busy = asio::make_work_guard(io);
    io.run();
  }};
};

}  // namespace ahead::server

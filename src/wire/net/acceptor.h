#pragma once

#include <asio/ip/tcp.hpp>

#include "base/result.h"

namespace ahead::inline wire {

// Listens on "host:port"; port 0 takes any free one.
Result<asio::ip::tcp::acceptor> listen_on(const asio::any_io_executor& io,
                                          const std::string& address);

}  // namespace ahead::inline wire

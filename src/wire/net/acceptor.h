#pragma once

#include <asio/ip/tcp.hpp>

#include "base/result.h"

namespace ahead::inline wire {

// Listens on "host:port"; port 0 takes any free one.
Result<asio::ip::tcp::acceptor> listen_on(const asio::any_io_executor& io,
                                          const std::string& address);

// Whether one more connection would still leave the process `spare` descriptors, whatever has
// taken the others. The kernel gives out the lowest that is free, so connections that are accepted
// on this condition never have one of the highest `spare`.
bool has_descriptor_for(asio::ip::tcp::acceptor& acceptor, size_t spare);

}  // namespace ahead::inline wire

#pragma once

#include <asio/ip/tcp.hpp>

namespace ahead::inline wire {

// Closing a socket with unread input resets it, and our last words may then be lost. This discards
// input until the peer closes too, or for a few seconds.
void close_gently(asio::ip::tcp::socket socket);

}  // namespace ahead::inline wire

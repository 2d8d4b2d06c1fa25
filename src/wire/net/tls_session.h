#pragma once

#include <openssl/ssl.h>

#include <atomic>
#include <span>

#include "wire/net/tls.h"
#include "wire/trust/x509.h"

namespace ahead::inline wire {

// TLS over a socket, without ever blocking. Asio's own ssl::stream is not used because it keeps
// four 17 KB buffers for each connection, busy or not.
class TlsSession {
 public:
  enum class Side : uint8_t { dialing, accepting };

  TlsSession(const Tls& tls, Side side);
  TlsSession(const TlsSession&) = delete;

  void attach(int socket) { socket_ = socket; }

  // Before the handshake, when dialling; and after it, when accepting.
  void ask_for_route(const std::string& route);
  std::string_view route_asked_for() const;

  // The peer once it is authenticated; nothing while more must be read.
  Result<std::optional<Principal>> handshake();
  // 0 when nothing has arrived.
  Result<size_t> read(std::span<char> bytes);
  // Whether the last read() has left nothing, here or in the socket.
  bool is_drained() const { return has_emptied_socket_ && !SSL_has_pending(ssl_.get()); }
  // Encrypts; flush() sends.
  void write(std::string_view bytes);
  // Sends as much as the socket takes.
  // Unless `more` is about to follow, it keeps no memory for a connection that may now be idle.
  Status flush(bool more = false);
  size_t unflushed() const { return outgoing_.size(); }

  // These may be read from any thread.
  std::atomic<uint64_t> bytes_sent = 0;
  std::atomic<uint64_t> bytes_received = 0;
  std::string refused_name;  // in a certificate of this cluster that has expired or been revoked

 private:
  static BIO_METHOD* transport();
  // Passes if the call that returned `outcome` only lacked input.
  Status diagnose(int outcome);

  Owned<SSL, SSL_free> ssl_;
  int socket_ = -1;
  bool has_emptied_socket_ = false;
  std::optional<Error> socket_error_;
  std::string outgoing_;
  uint64_t records_under_key_ = 0;
};

}  // namespace ahead::inline wire

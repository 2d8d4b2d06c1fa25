// Authenticated message connections. Each lives on one asio::io_context, which one thread runs.
// Handlers are called on that thread, and never from inside a method of the connection. The
// methods may be called from any thread.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <string>

#include "base/clock.h"
#include "base/result.h"
#include "wire/net/message.h"
#include "wire/net/tls.h"

namespace asio {
class io_context;
}

namespace ahead::inline wire {

// Stays alive until it is closed, by either side. It then drops its handlers, so they may hold a
// shared_ptr to it.
class Connection {
 public:
  struct Handlers {
    // Only for dial(): the server has proved who it is. It may yet refuse our own credentials.
    std::function<void()> on_open;
    std::function<void(std::string message)> on_message;
    // queued_bytes() was at least kSendBacklogBytes, and has fallen to half of that.
    std::function<void()> on_drained;
    // Called once, last, also after close(). EACCES: credentials were refused, ours or theirs.
    // EPROTO: a malformed or oversized message. ECANCELED: close().
    // EMSGSIZE: send() was given too much.
    // The message is "<peer_address()>: <reason>".
    std::function<void(Error why)> on_close;
    // Optional. Asked before the connection holds over kSmallMessageBytes of messages that it has
    // yet to deliver, counted as they will be once decompressed. False pauses reading, and it is
    // asked again after resume_reading(), which must then be called on this thread. It is also told
    // when the number falls, and its answer is then ignored.
    std::function<bool(size_t bytes)> may_hold;
  };

  virtual ~Connection() = default;

  // Never blocks, and does nothing once closed. A sender of much data stops while backlogged(),
  // and goes on at on_drained.
  virtual void send(Message message, Lane lane = Lane::urgent) = 0;
  virtual size_t queued_bytes() const = 0;
  bool backlogged() const { return queued_bytes() >= kSendBacklogBytes; }

  // Called from on_message, it takes effect before the next message. TCP then slows the sender.
  virtual void pause_reading() = 0;
  virtual void resume_reading() = 0;

  // close() drops what is queued; finish() reads no more, and closes once that has been sent.
  virtual void close() = 0;
  virtual void finish() = 0;

  // These two are valid once the connection is open.
  virtual const Principal& peer() const = 0;
  virtual const std::string& peer_address() const = 0;
  virtual const std::string& route() const = 0;  // that the dialler asked for, or empty

  // On the wire: compressed, with TLS's own bytes.
  virtual uint64_t bytes_sent() const = 0;
  virtual uint64_t bytes_received() const = 0;
  // When a byte last arrived. A silent peer is never timed out here: the owner decides.
  virtual Clock::time_point last_heard() const = 0;

  virtual asio::io_context& io() const = 0;
};

// Several listeners of one process can share a port, as the volumes on a server do. Each but one
// has a name, its route, and the address "host:port/route". The dialler sends the route ahead of
// the TLS handshake, and again inside it as the server's name, so that nobody can redirect it.
inline constexpr char kAnyRoute[] = "*";  // gets the connections for which there is no listener

// Connects to the server at "host:port" or "host:port/route". Messages may be sent at once. Any of
// the cluster's servers is accepted, whatever the address. Gives up after kHandshakeSeconds.
std::shared_ptr<Connection> dial(asio::io_context& io, std::shared_ptr<Tls> tls,
                                 const std::string& address, Connection::Handlers handlers);
using Dialer = std::function<decltype(dial)>;

// Accepts connections until destroyed. Those already accepted go on.
class Listener {
 public:
  struct Options {
    std::string address;  // as for dial(); port 0 takes any free one
    // Called on the new connection's thread, once the peer is authenticated.
    std::function<Connection::Handlers(std::shared_ptr<Connection>)> on_accept;
    // Where each new connection is to live; by default on the listener's own context.
    std::function<asio::io_context&()> place;
    // Runs a step of a handshake on some other thread. A step takes about a millisecond, and a
    // crowd of newcomers would hold up the connections that are open.
    std::function<void(std::function<void()>)> offload;
    // For the whole port. Further ones wait in the kernel, so that a crowd cannot take all the
    // process's descriptors. Those that have not proved who they are may be closed to make room.
    size_t most_connections = SIZE_MAX;
    // What its owner may come to need for files. The port leaves the sum for all its listeners, up
    // to half of the process's descriptors.
    size_t reserved_descriptors = 0;
    // The port also accepts nothing while only this many are free, whoever has the others.
    size_t spare_descriptors = 0;
  };

  static Result<std::unique_ptr<Listener>> open(asio::io_context& io, std::shared_ptr<Tls> tls,
                                                Options options);
  virtual ~Listener() = default;

  virtual uint16_t port() const = 0;
};

}  // namespace ahead::inline wire

// Calls to one server's peer port, from any thread.
#pragma once

#include <cerrno>
#include <chrono>
#include <future>
#include <map>
#include <mutex>

#include "server/cluster/peers/messages.h"
#include "wire/net/connection.h"

namespace ahead::server::cluster {

// A request ready for the wire. One can go to several servers.
struct Question {
  explicit Question(const PeerRequest& request);

  uint64_t id;
  Message message;
  Lane lane;
};

// An encoded answer, within the message that brought it.
struct Body {
  std::string_view bytes() const { return std::string_view(message).substr(from, size); }

  std::string message;
  size_t from = 0, size = 0;
};

// The answer to a request of type R, on its way.
template <class R>
class Pending {
 public:
  explicit Pending(std::future<Result<Body>> body) : body_(std::move(body)) {}

  bool ready_within(std::chrono::milliseconds time) const {
    return body_.wait_for(time) == std::future_status::ready;
  }
  Result<typename R::Answer> wait(std::chrono::milliseconds timeout) {
    const Result<Body> encoded = body(timeout);
    AHEAD_TRY(encoded);
    if (auto answer = decode<typename R::Answer>(encoded->bytes())) return std::move(*answer);
    return Error{EPROTO, "a malformed answer"};
  }
  // In place of wait(), for a caller that decodes a large answer without copying it.
  Result<Body> body(std::chrono::milliseconds timeout) {
    if (!ready_within(timeout)) return Error{ETIMEDOUT, "no answer"};
    return body_.get();
  }

 private:
  std::future<Result<Body>> body_;
};

// Connects when it is first needed, and again after a failure.
class PeerLink : public std::enable_shared_from_this<PeerLink> {
 public:
  using Done = std::function<void(Result<std::string> body)>;

  PeerLink(asio::io_context& io, std::shared_ptr<Tls> tls, std::string address)
      : io_(io), tls_(std::move(tls)), address_(std::move(address)) {}

  // `done` is called once: on the context's thread, or at once if the server is far behind with
  // its answers.
  void call(const Question& question, Done done);

  template <class R>
  Pending<R> ask(const R& request) {
    auto body = std::make_shared<std::promise<Result<Body>>>();
    Pending<R> pending(body->get_future());
    send(Question(request), [body](Result<Body> got) { body->set_value(std::move(got)); });
    return pending;
  }

  // Fails the calls that are open.
  void hang_up();

 private:
  struct Open {
    std::function<void(Result<Body>)> done;
    size_t bytes = 0;
  };

  void send(const Question& question, std::function<void(Result<Body>)> done);
  void on_message(std::string message);
  void on_close(const Error& why);

  asio::io_context& io_;
  const std::shared_ptr<Tls> tls_;
  const std::string address_;

  std::mutex mutex_;
  std::shared_ptr<Connection> connection_;
  std::map<uint64_t, Open> open_;
  size_t open_bytes_ = 0;
};

}  // namespace ahead::server::cluster

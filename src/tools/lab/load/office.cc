#include "tools/lab/load/office.h"

#include <cerrno>

namespace ahead::tools::lab {

// TCP and TLS take a round trip each. The real connection is made when the last of their messages
// would arrive, and its owner hears of it half a round trip later.
class Office::DelayedConnection final : public Connection,
                                        public std::enable_shared_from_this<DelayedConnection> {
 public:
  DelayedConnection(Office& office, asio::io_context& io, std::string address, Handlers handlers)
      : office_(office), io_(io), address_(std::move(address)), handlers_(std::move(handlers)) {}

  void open(std::shared_ptr<Tls> tls) {
    office_.at(dials_at_, [self = shared_from_this(), tls = std::move(tls)] {
      self->real_ = dial(self->io_, tls, self->address_, self->delayed_handlers());
    });
  }

  void send(Message message, Lane lane) override {
    up(message.payload().size(), [=](Connection& real) { real.send(message, lane); });
  }
  size_t queued_bytes() const override { return real_ ? real_->queued_bytes() : 0; }
  void pause_reading() override { up(0, &Connection::pause_reading); }
  void resume_reading() override { up(0, &Connection::resume_reading); }
  void close() override { up(0, &Connection::close); }
  void finish() override { up(0, &Connection::finish); }
  const Principal& peer() const override { return real_->peer(); }
  const std::string& peer_address() const override { return address_; }
  const std::string& route() const override { return real_->route(); }
  uint64_t bytes_sent() const override { return real_ ? real_->bytes_sent() : 0; }
  uint64_t bytes_received() const override { return received_; }
  Clock::time_point last_heard() const override { return last_heard_; }
  asio::io_context& io() const override { return io_; }

 private:
  Handlers delayed_handlers() {
    const auto self = shared_from_this();
    return {.on_open = [self] { self->down([](Handlers& own) { own.on_open(); }); },
            .on_message =
                [self](std::string bytes) {
                  self->down([bytes = std::move(bytes)](Handlers& own) { own.on_message(bytes); });
                },
            .on_drained = [self] { self->handlers_.on_drained(); },
            .on_close =
                [self](const Error& why) {
                  self->down([why](Handlers& own) { std::exchange(own, {}).on_close(why); });
                }};
  }

  void up(size_t bytes, std::function<void(Connection&)> step) {
    office_.at(std::max(dials_at_, office_.arrival(kUp, bytes)),
               [self = shared_from_this(), step = std::move(step)] { step(*self->real_); });
  }

  void down(std::function<void(Handlers&)> step) {
    const uint64_t before = std::exchange(received_, real_->bytes_received());
    office_.at(office_.arrival(kDown, received_ - before),
               [self = shared_from_this(), step = std::move(step)] {
                 self->last_heard_ = Clock::now();
                 step(self->handlers_);
               });
  }

  Office& office_;
  asio::io_context& io_;
  const std::string address_;
  Handlers handlers_;
  Clock::time_point last_heard_ = Clock::now();
  const Clock::time_point dials_at_ = last_heard_ + office_.round_trip_ * 3 / 2;
  std::shared_ptr<Connection> real_;
  uint64_t received_ = 0;
};

Dialer Office::dialer() {
  if (round_trip_.count() == 0) return dial;
  return [this](asio::io_context& io, std::shared_ptr<Tls> tls, const std::string& address,
                Connection::Handlers handlers) {
    auto connection = std::make_shared<DelayedConnection>(*this, io, address, std::move(handlers));
    connection->open(std::move(tls));
    return connection;
  };
}

Clock::time_point Office::arrival(Direction direction, size_t bytes) {
  return line_->reserve(direction, bytes, Clock::now()).end + round_trip_ / 2;
}

void Office::at(Clock::time_point due, std::function<void()> step) {
  const auto added = steps_.emplace(due, std::move(step));
  if (added == steps_.begin()) await_first();
}

void Office::await_first() {
  timer_.expires_at(steps_.begin()->first);
  timer_.async_wait([this](std::error_code cancelled) {
    if (cancelled) return;
    for (const auto now = Clock::now(); !steps_.empty() && steps_.begin()->first <= now;)
      steps_.extract(steps_.begin()).mapped()();
    if (!steps_.empty()) await_first();
  });
}

}  // namespace ahead::tools::lab

#include "tools/admin/probe.h"

#include <asio/io_context.hpp>

#include "base/clock.h"
#include "wire/net/connection.h"

namespace ahead::tools {

Result<Probe> probe_server(std::shared_ptr<Tls> tls, const std::string& address) {
  using std::chrono::nanoseconds;
  constexpr std::chrono::seconds kPatience(5);

  asio::io_context io(1);
  Result<Probe> found = Error{ETIMEDOUT, address + ": no answer"};
  std::shared_ptr<Connection> connection;
  const auto end_with = [&](Result<Probe> outcome) {
    if (!io.stopped()) found = std::move(outcome);  // a refusal, and not the closing after it
    io.stop();
  };
  // Any version answers a Ping. Only a Hello shows whether the two can work together.
  const auto on_open = [&] {
    connection->send(encode(ToServer{Ping{wall_time().count()}}));
    connection->send(
        encode(ToServer{Hello{.session = SessionId(wall_time().count()), .connection = 1}}));
  };
  const auto on_message = [&](const std::string& bytes) {
    const auto message = decode<ToClient>(bytes);
    if (!message) return end_with(Error{EPROTO, address + ": its answer makes no sense"});
    if (const auto* pong = std::get_if<Pong>(&*message)) {
      const nanoseconds sent(pong->sent), round_trip = wall_time() - sent;
      found = Probe{*pong, round_trip, nanoseconds(pong->now) - (sent + round_trip / 2)};
      return;
    }
    const auto* refusal = std::get_if<Refusal>(&*message);
    end_with(refusal && refusal->final ? Error{EPROTO, address + ": " + refusal->reason} : found);
  };
  connection = dial(io, std::move(tls), address,
                    {.on_open = on_open, .on_message = on_message, .on_close = end_with});
  io.run_for(kPatience);
  return found;
}

}  // namespace ahead::tools

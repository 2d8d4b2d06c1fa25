#include "server/volumes/reception.h"

#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>
#include <charconv>

#include "base/log.h"
#include "wire/net/audit.h"

namespace ahead::server::volumes {
namespace {

template <class... Kinds>
bool is_any_of(const cluster::PeerRequest& request) {
  return (std::holds_alternative<Kinds>(request) || ...);
}

// What a standby's server may ask, of either site. Whatever a later release adds is refused until
// it is listed.
bool only_reads(const cluster::PeerRequest& request) {
  using namespace cluster;
  if (const auto* exchange = std::get_if<ExchangeTables>(&request)) return !exchange->offered;
  return is_any_of<AskSite, AskCut, TellCuts, GetLog, GetChunk, LendSnapshot, ReadSnapshot,
                   ReturnSnapshot, GetRowsAtCut>(request);
}

}  // namespace

Reception::~Reception() {
  listener_.reset();
  io_.stop();
  if (thread_.joinable()) thread_.join();
  greeters_.stop();
  greeters_.join();
  workers_.stop();
  workers_.join();
}

Status Reception::open() {
  auto listener = Listener::open(
      io_, premises_.tls,
      {.address = premises_.config.listen + "/" + kAnyRoute,
       .on_accept = std::bind_front(&Reception::greet, this),
       .offload = [this](std::function<void()> step) { asio::post(greeters_, std::move(step)); }});
  AHEAD_TRY(listener);
  listener_ = std::move(*listener);
  thread_ = std::thread([this, busy = asio::make_work_guard(io_)] {
    pthread_setname_np(pthread_self(), "reception");
    io_.run();
  });
  return {};
}

Connection::Handlers Reception::greet(const std::shared_ptr<Connection>& connection) {
  const std::string address = "/" + connection->route(), control = control_address_of("");
  if (address.starts_with(control)) {
    if (!connection->peer().is_server() && !connection->peer().follows) {
      audit(*connection, AuditEvent::refusal, "was cut off: the control address is for servers");
      connection->close();
      return {};
    }
    const std::string name = address.substr(std::min(control.size() + 1, address.size()));
    return {
        .on_message = [=, this](std::string call) { on_call(connection, name, std::move(call)); }};
  }
  const uint32_t uid = connection->peer().user.uid;
  if (++connections_of_[uid] > premises_.config.max_connections_per_user &&
      !connection->peer().is_server())
    connection->close();
  return {.on_message = [=, this](const std::string& message) { on_stray(*connection, message); },
          .on_close = [=, this](const Error&) { connections_of_[uid]--; },
          .may_hold =
              [=](size_t bytes) {
                if (bytes > kSmallMessageBytes) connection->close();
                return bytes <= kSmallMessageBytes;
              }};
}

void Reception::on_call(const std::shared_ptr<Connection>& connection, std::string name,
                        std::string message) {
  asio::post(workers_, [this, connection, name = std::move(name), message = std::move(message)] {
    const auto call = decode<cluster::PeerCall>(message);
    if (!call) return connection->close();
    Result<std::string> answer = connection->peer().is_server() || only_reads(call->request)
                                     ? services_.control(name, *call)
                                     : Error{EACCES, "a standby's credentials may only read"};
    const cluster::PeerReply reply{call->id, answer ? 0 : answer.error().code ?: EIO,
                                   answer ? std::move(*answer) : answer.error().message};
    connection->send(encode(reply), reply.body.size() > kKiB ? Lane::bulk : Lane::urgent);
  });
}

// The connection stays open, or a firm's clients who wait for a volume that is down would keep
// every other group busy with handshakes.
void Reception::on_stray(Connection& connection, const std::string& message) {
  const std::string& route = connection.route();
  uint32_t number = 0;
  const bool names_a_volume =
      !*std::from_chars(route.data(), route.data() + route.size(), number).ptr;
  const VolumeId volume{number};
  const auto decoded =
      message.size() <= kTrivialMessageBytes ? decode<ToServer>(message) : std::nullopt;
  const Ping* const ping = decoded ? std::get_if<Ping>(&*decoded) : nullptr;
  // If it is served here by now, the client dials again and gets there.
  if (!ping || !names_a_volume || services_.is_served(volume) || connection.backlogged()) {
    return connection.close();
  }
  if (!ping->lets_sleep) services_.wake(volume);
  Pong pong{
      .sent = ping->sent, .now = wall_time().count(), .reason = "it has not opened the volume yet"};
  const auto table = premises_.directory.table();
  const VolumeEntry* const entry = table->find(volume);
  if (!entry) pong.reason = Pong::kNoSuchVolume;
  if (!services_.main_site.empty()) {
    pong.reason = "it is a standby";
    pong.elsewhere = services_.main_site;
  } else if (entry && entry->group != premises_.config.group) {
    pong.reason = concat("the volume is on group ", entry->group);
    pong.elsewhere = table->servers_of(volume);
  } else if (entry && !premises_.directory.why_closed(volume).empty()) {
    pong.reason = premises_.directory.why_closed(volume);
  }
  if (table->site() > ping->site) pong.promotion = table->sites->promotion;
  connection.send(encode(ToClient{std::move(pong)}));
}

}  // namespace ahead::server::volumes

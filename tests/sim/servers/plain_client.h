// A real Session, which keeps itself connected to whichever server leads.
#pragma once

#include "client/link/session.h"
#include "sim/servers/server.h"

namespace ahead::sim {

// Founds a share whose root anybody may change.
inline std::string entry_for_open_share() {
  const Inode root{.ino = Ino::root, .parent = Ino::root, .mode = S_IFDIR | 0777, .links = 2};
  EntryWriter entry;
  entry.add({share_key(), encode(ShareRow{.raised_to = kNewestVersion, .secret = kShareSecret})});
  entry.add({inode_key(Ino::root), encode(InodeRow{root})});
  entry.add({usage_key(QuotaId::volume), encode(UsageRow{.counts = 1})});
  return entry.finish();
}

class PlainClient {
 public:
  // The session's number is also its uid.
  PlainClient(uint64_t uid, std::deque<Server>& servers, Time its_latency)
      : latency(its_latency),
        session([this](std::string message, Lane lane) {
          wires_.back().up.send(std::move(message), lane);
        }),
        uid_(uid),
        servers_(servers) {
    keep_doing(150 * kMillisecond, [this] { keep_alive(); });
  }

  void hang_up() {
    if (!std::exchange(connected_, false)) return;
    if (percent(50)) wires_.back().up.close();
    welcomed_ = false;
    session.disconnected();
  }
  // Neither end notices, until the client gives up on the silence.
  void cut_off() {
    if (connected_) wires_.back().up.cut(), wires_.back().down.cut();
  }
  size_t connections() const { return wires_.size(); }
  bool finished() const { return welcomed_ && !session.waiting(); }

  void send(const ToServer& message) {
    if (welcomed_) wires_.back().up.send(encode(message));
  }

  const Time latency;
  client::Session session;
  std::function<void(const ToClient&)> overhear = [](const ToClient&) {};

 private:
  void keep_alive() {
    if (now() - heard_ > 600 * kMillisecond) hang_up();
    send(Ping{});
    if (std::exchange(connected_, true)) return;
    Server* server = &one_of(servers_);
    for (int tries = 0; tries < 4 && !server->leads(); tries++) server = &one_of(servers_);
    Wire& wire = wires_.emplace_back(latency);
    server->accept(wire);
    wire.down.on_message = [this, &wire](const std::string& bytes) {
      if (connected_ && &wire == &wires_.back()) receive(decode<ToClient>(bytes).value());
    };
    wire.up.send(encode(ToServer{Hello{.session = SessionId{uid_}, .connection = wires_.size()}}));
    heard_ = now();
  }

  void receive(ToClient message) {
    heard_ = now();
    if (std::holds_alternative<Refusal>(message)) hang_up();
    if (std::holds_alternative<Welcome>(message)) welcomed_ = true, session.connected();
    overhear(message);
    if (auto* judgement = std::get_if<Judgement>(&message)) session.receive(std::move(*judgement));
    if (auto* reply = std::get_if<Reply>(&message)) session.receive(std::move(*reply));
  }

  const uint64_t uid_;
  std::deque<Server>& servers_;
  std::deque<Wire> wires_;  // the last is the current one
  bool connected_ = false, welcomed_ = false;
  Time heard_ = 0;
};

}  // namespace ahead::sim

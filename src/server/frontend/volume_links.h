// One sequencer's connections to the sequencers of other volumes.
//
// A volume's sequencer is found as a client finds it: every server of that volume is pinged, and
// the one with the highest epoch wins. The search goes on for as long as questions stay unanswered,
// so it follows a failover or a move. Volumes in the same process are reached this way too.
#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <list>
#include <map>

#include "server/frontend/directory.h"
#include "wire/net/connection.h"
#include "wire/protocol/messages.h"

namespace ahead::server {

// It lives on one io_context's thread. send() and stop() are safe on any.
class VolumeLinks : public std::enable_shared_from_this<VolumeLinks> {
 public:
  // Given nothing when the connection to that volume's sequencer has been made or lost. Whatever
  // was sent before that may have been dropped.
  using OnNews = std::function<void(VolumeId, std::optional<ToVolume>)>;

  VolumeLinks(asio::io_context& io, std::shared_ptr<Tls> tls, const Directory& directory)
      : io_(io), tls_(std::move(tls)), directory_(directory), timer_(io) {}

  // Nothing is connected before this.
  void start(OnNews on_news);
  void send(VolumeId volume, FromVolume message);
  void stop();

 private:
  struct Line {
    std::string address;
    std::shared_ptr<Connection> connection;
    std::optional<Clock::time_point> silent_since;  // it was dialled or pinged
    bool is_closed = false;
  };
  struct Link {
    std::list<Line> lines;
    Line* current = nullptr;  // the sequencer's
    uint64_t epoch = 0;
    // The first question since the last answer, and the latest.
    std::optional<Clock::time_point> unanswered_since;
    Clock::time_point last_asked;
    Clock::time_point last_needed;  // by a batch, for which the volume is to be woken
  };

  void transmit(VolumeId volume, FromVolume message);
  void search(VolumeId volume);
  void open(VolumeId volume, const std::string& address);
  void receive(VolumeId volume, Line& line, const std::string& bytes);
  void close(VolumeId volume, Line& line);
  void keep_ticking();

  asio::io_context& io_;
  const std::shared_ptr<Tls> tls_;
  const Directory& directory_;
  asio::steady_timer timer_;
  OnNews on_news_;
  bool is_ticking_ = false, is_stopped_ = false;
  std::map<VolumeId, Link> links_;
};

}  // namespace ahead::server

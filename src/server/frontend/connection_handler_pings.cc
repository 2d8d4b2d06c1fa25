// How a client finds out which server is the sequencer.
#include "server/frontend/connection_handler.h"
#include "server/frontend/ending_certificates.h"
#include "wire/net/congestion.h"

namespace ahead::server {

void ConnectionHandler::pong(const Ping& ping, Time held) {
  note_certificate(peer());
  awaiting_news_.reset();
  if (!ping.writ.empty() && !std::exchange(has_shown_writ_, true))
    services_.directory.hear_of_later_site(ping.writ);
  const Standing standing = services_.standing();
  Pong pong{.sent = ping.sent, .now = wall_time().count(), .held = held};
  pong.retired_servers = services_.tls->retired_servers();
  if (const auto known = services_.directory.table(); known->sites) {
    if (known->site() > ping.site) pong.promotion = known->sites->promotion;
    if (const auto cut = services_.directory.at_standby(services_.config.volume))
      pong.at_standby = cut->position;
  }
  static const std::string congestion_control = available_congestion_control();
  if (!tolerates_loss(congestion_control)) pong.slow_congestion_control = congestion_control;
  const std::string_view why_closed = services_.directory.why_closed(services_.config.volume);
  if (standing.sequencer && !why_closed.empty() && !caller_->is_server) {
    pong.reason = why_closed;
  } else if (standing.sequencer) {
    pong.epoch =
        epoch_for_clients(standing.site, services_.config.generation, standing.sequencer->epoch());
    pong.is_full = standing.sequencer->is_full();
    // The sequencer's thread set `own_version` before the Welcome, and never changes it.
    if (welcomed_) pong.version = std::min(caller_->own_version, standing.version);
    pong.is_idle = welcomed_ && is_volume_idle();
    if (welcomed_) pong.members = services_.directory.members();
  } else if (standing.is_frozen) {
    pong.reason = kVolumeIsMoving;
    const auto table = services_.directory.table();
    const VolumeEntry* const entry = table->find(services_.config.volume);
    const GroupEntry* const next =
        entry ? table->find_group(entry->moving_to ?: entry->group) : nullptr;
    if (next) pong.elsewhere = next->servers;
  } else {
    pong.sequencer = standing.guidance.sequencer;
    pong.reason = standing.guidance.trouble;
    pong.will_tell = ping.wants_news && held == 0;
    if (pong.will_tell) awaiting_news_ = {ping, Clock::now()};
  }
  send(encode(ToClient{pong}));
}

// Polling for this, a firm's clients would keep the new sequencer busier than their work does.
void ConnectionHandler::sequencer_started() {
  later(weak_from_this(), [](ConnectionHandler& self) {
    if (const auto asked = self.awaiting_news_)
      self.pong(asked->ping, (Clock::now() - asked->came).count());
  });
}

}  // namespace ahead::server

// What a connection costs the server, for `ahead top`, and whether it keeps its volume awake.
#include "server/frontend/connection_handler.h"
#include "wire/net/address.h"

namespace ahead::server {

using namespace std::chrono_literals;

void ConnectionHandler::note_use(const ToServer& message) {
  // A client renews its leases in every volume for as long as it is busy in any.
  if (std::holds_alternative<Ping>(message) || std::holds_alternative<KeepLeases>(message)) return;
  batches_ +=
      std::holds_alternative<Batch>(message) || std::holds_alternative<DeduplicatedBatch>(message);
  fetches_ += std::holds_alternative<Request>(message);
  // Every connection's thread reads this, so it is seldom written.
  const Clock::time_point now = connection_->last_heard();
  if (now > services_.last_used.load() + 100ms) services_.last_used = now;
}

bool ConnectionHandler::is_volume_idle() const {
  if (services_.config.volume == VolumeId::root) return false;
  const Clock::duration unused = Clock::now() - services_.last_used.load();
  if (unused < 1s) return false;
  const auto table = services_.directory.table();
  const VolumeEntry* const entry = table->find(services_.config.volume);
  return entry && !table->has_standby() &&
         (entry->is_deleted() || unused >= services_.config.sleep_after);
}

ClientLoad ConnectionHandler::describe() const {
  const auto address = Address::parse(connection_->peer_address());
  return {.volume = services_.config.volume,
          .uid = peer().user.uid,
          .user = peer().host ? "" : peer().name,
          .host = address ? address->host : connection_->peer_address(),
          .shared_host = peer().host ? peer().name : "",
          .is_open = true,
          .session = session_,
          .connected_at = connected_at_,
          .load = {batches_, fetches_, bytes_in_, bytes_out_,
                   read_time_ + std::atomic_ref(caller_->busy_nanoseconds).load()}};
}

}  // namespace ahead::server

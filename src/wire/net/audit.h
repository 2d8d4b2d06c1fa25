#pragma once

#include "base/audit_log.h"
#include "base/log.h"
#include "wire/net/connection.h"

namespace ahead::inline wire {

// Logs what the holder of an open connection did, under the name in their certificate.
void audit(const Connection& connection, AuditEvent event, const auto&... what) {
  const Principal& peer = connection.peer();
  const std::string who =
      peer.is_server() ? peer.name : concat(peer.name, " (uid ", peer.user.uid, ")");
  audit_log().record(event, who, concat(who, " at ", connection.peer_address(), ": ", what...));
}

}  // namespace ahead::inline wire

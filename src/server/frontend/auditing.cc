#include "server/frontend/auditing.h"

#include <cstring>

namespace ahead::server {
namespace {

// Honest clients cause a few such lines too, since they ask for files that have been removed.
// Somebody who scans inode numbers causes them by the million.
void audit_missing(const Connection& connection, const Facts& facts) {
  if (facts.gone.empty()) return;
  audit(connection, AuditEvent::refusal, "asked for ", facts.gone.size(),
        facts.gone.size() == 1 ? " inode that is" : " inodes that are", " missing or out of reach");
}

}  // namespace

void audit_request(const Connection& connection, const Request::Question& question) {
  // An ordinary user who sends these must not use up the administrators' allowance.
  const Principal& peer = connection.peer();
  const AuditEvent event =
      peer.user.is_root() || peer.backs_up ? AuditEvent::administration : AuditEvent::refusal;
  if (const auto* const order = std::get_if<Revoke>(&question)) {
    if (order->name.empty()) {
      audit(connection, event, "asks to revoke certificate ", std::hex, order->serial);
    } else {
      audit(connection, event, "asks to revoke ", order->name.substr(0, kMaxName));
    }
  } else if (std::holds_alternative<FetchBackup>(question)) {
    audit(connection, event, "asks for a backup of the whole share");
  } else if (const auto* const manage = std::get_if<ManageVolumes>(&question)) {
    if (const auto* const fence = std::get_if<FenceHolder>(&manage->order)) {
      audit(connection, event, "asks to break a lock on inode ", uint64_t(fence->file));
    } else if (!std::holds_alternative<ReadVolumeTable>(manage->order)) {
      audit(connection, event, "asks to change the volumes");
    }
  } else if (std::holds_alternative<SetQuota>(question)) {
    audit(connection, event, "asks to set a quota");
  } else if (std::holds_alternative<CorrectUsage>(question)) {
    audit(connection, event, "asks to correct the usage that quotas count");
  } else if (std::holds_alternative<CreateSnapshot>(question)) {
    audit(connection, event, "asks for a snapshot");
  } else if (const auto* const deletion = std::get_if<DeleteSnapshot>(&question)) {
    audit(connection, event, "asks to delete snapshot ", deletion->id);
  } else if (const auto* const lock = std::get_if<LockSnapshot>(&question)) {
    audit(connection, event, "asks to lock snapshot ", lock->id);
  } else if (std::holds_alternative<ScheduleSnapshots>(question)) {
    audit(connection, event, "asks to change a schedule of snapshots");
  } else if (std::holds_alternative<CheckShare>(question)) {
    audit(connection, event, "asks to check the share");
  }
}

void audit_answer(const Connection& connection, const Reply& reply) {
  if (reply.error == EACCES) {
    audit(connection, AuditEvent::refusal, "was refused a request: ", std::strerror(reply.error));
  }
  audit_missing(connection, reply.facts);
}

void audit_answer(const Connection& connection, const Judgement& judgement) {
  const std::vector<Conflict>& conflicts = judgement.verdict.conflicts;
  // A change that comes after a wrong guess would never have been asked for by a waiting program.
  const int error = conflicts.empty() ? 0 : conflicts.front().error;
  if (error == EACCES || error == EPERM) {
    const std::vector<Inode>& inodes = judgement.facts.inodes;
    audit(connection, AuditEvent::refusal, "was refused a change to inode ",
          inodes.empty() ? 0 : static_cast<uint64_t>(inodes.front().ino), ": ",
          std::strerror(error));
  } else if (error == ESTALE || (conflicts.size() > 0 && judgement.facts.inodes.empty())) {
    audit_missing(connection, judgement.facts);
  }
}

}  // namespace ahead::server

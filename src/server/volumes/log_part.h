// Answers a GetLog, on a server of either site.
#pragma once

#include "server/cluster/peers/messages.h"
#include "server/store/schema.h"

namespace ahead::server::volumes {

inline constexpr size_t kMostLogPartBytes = 16 * kMiB;

// The log ends at `last`, and `lineage` is its latest. `read` is as Server::read_log().
Result<cluster::LogPart> read_log_part(const cluster::GetLog& get, const LineageRow& lineage,
                                       Position last, const auto& read) {
  if (get.after.position > last) return cluster::LogPart{};
  if (lineage.point_at(get.after.position) != get.after)
    return Error{ESTALE, "the volume has lost changes that this copy has"};
  const size_t bytes = std::clamp<size_t>(get.bytes, 1, kMostLogPartBytes);
  auto entries = read(get.after.position, get.offset > 0 ? 1 : bytes);
  AHEAD_TRY(entries);
  cluster::LogPart part{std::move(*entries)};
  // One entry can be larger than a message, or take too long on a narrow link.
  if (!part.entries.empty() && (get.offset > 0 || part.entries[0].size() > bytes)) {
    if (get.offset >= part.entries[0].size()) return Error{EINVAL, "a malformed request"};
    part.is_cut_short = part.entries[0].size() - get.offset > bytes;
    part.entries = {part.entries[0].substr(get.offset, bytes)};
  }
  return part;
}

}  // namespace ahead::server::volumes

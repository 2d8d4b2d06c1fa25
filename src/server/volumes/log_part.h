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
  if (get.bytes > kMostLogPartBytes || get.offset > kMaxEntryBytes + kMostLogPartBytes)
    return Error{EINVAL, "a malformed request"};
  cluster::LogPart part;
  size_t skip = get.offset, room = get.bytes;
  for (Position at = get.after.position; room > 0 && at < last;) {
    auto entries = read(at, skip + room);
    if (!entries && part.entries.empty()) return entries.error();
    if (!entries || entries->empty()) break;
    at += entries->size();
    for (std::string& entry : *entries) {
      const size_t size = entry.size(), from = std::min(skip, size),
                   taken = std::min(room, size - from);
      skip -= from, room -= taken;
      if (taken == 0) continue;
      part.is_cut_short = from + taken < size;
      part.entries.push_back(taken == size ? std::move(entry) : entry.substr(from, taken));
    }
  }
  return part;
}

}  // namespace ahead::server::volumes

#include "server/cluster/trimming.h"

#include "server/log/disk_room.h"

namespace ahead::server::cluster {

using namespace std::chrono_literals;

// As much as the largest `retained_log` keeps for a server that is catching up.
constexpr uint64_t kMostLogForACopyBytes = 4 * kGiB;

Position trim_point(const PeerView& view, const std::map<ServerId, Position>& last_released,
                    uint64_t retained, uint64_t limit) {
  std::vector<Position> held;
  Position wanted = UINT64_MAX;
  for (const Member& member : view.membership().members) {
    const Report* server = view.find(member.id);
    if (server && server->store_open && member.votes) held.push_back(server->released);
    if (server && retained <= 4 * limit) wanted = std::min(wanted, server->released);
    if (!server && retained <= limit) {
      wanted =
          std::min(wanted, last_released.contains(member.id) ? last_released.at(member.id) : 0);
    }
  }
  if (held.size() < view.membership().majority()) return 0;
  std::ranges::sort(held, std::greater());
  return std::min(wanted, held[view.membership().majority() - 1]);
}

Position needed_from(const PeerView& view, Position trimmed) {
  Position needed = UINT64_MAX;
  for (const Report& peer : view.heard) {
    const Position at = peer.store_open ? peer.applied : peer.copying_from;
    if (peer.copying_from > 0 && at >= trimmed) needed = std::min(needed, at);
  }
  return needed;
}

Position kept_from(const PeerView& view, Position trimmed, uint64_t retained) {
  const auto wish_of = [&](const Report& server) {
    const Position wish = server.kept_after.value_or(UINT64_MAX);
    return wish >= trimmed && retained <= server.kept_budget ? wish : UINT64_MAX;
  };
  Position kept = wish_of(view.self);
  for (const Report& peer : view.heard) kept = std::min(kept, wish_of(peer));
  return kept;
}

Status Trimmer::turn(std::stop_token stop, unsigned logs) {
  context_.etcd_log.audit_home();
  if (context_.may_have_foreign_log()) return {};
  const PeerView view = context_.peers.view();
  for (const Report& peer : view.heard) last_released_[peer.id] = peer.released;
  // A sequencer takes the word of an informed server that it has no successor.
  const auto control = view.self.informed ? context_.etcd_log.recent_control(500ms)
                                          : context_.etcd_log.control(500ms);
  AHEAD_TRY(control);
  context_.peers.learn(control->membership);
  context_.peers.learn(control->epoch);
  if (!view.self.informed) context_.peers.publish([](Report& self) { self.informed = true; });

  // Until its own store holds them, this server may need the blobs for a peer's sake.
  const Position held =
      std::max(view.self.released, view.self.store_open ? 0 : view.self.copying_from);
  const Position sweepable = std::min(control->trimmed, held);
  context_.blobs.log().sweep(sweepable);  // at every turn: a blob may arrive after its trimming

  if (!view.self.leading || control->trimmed == control->head.position) return {};
  const auto retained = context_.etcd_log.retained_bytes(*control);
  AHEAD_TRY(retained);
  Position point =
      trim_point(view, last_released_, *retained, context_.config.retained_bytes / logs);
  // The log may take half of the room that users have left. A server that moves on is not given up.
  const bool has_room = !is_nearly_full(context_.blobs.log().folder(), *retained) &&
                        std::ranges::none_of(view.heard, &Report::full);
  const Position needed = needed_from(view, control->trimmed);
  if (has_room && (*retained <= kMostLogForACopyBytes || needed > control->trimmed))
    point = std::min(point, needed);
  // Each record has a key in etcd, even one whose entries are in blobs.
  if (has_room && context_.etcd.bytes_used() < kEtcdQuotaBytes / 2)
    point = std::min(point, kept_from(view, control->trimmed, *retained));
  for (Position trimmed = control->trimmed; trimmed < point && rest(stop, 5ms);) {
    const auto reached = context_.etcd_log.trim(view.self.epoch, trimmed, point);
    AHEAD_TRY(reached);
    trimmed = *reached;
    // An absent server that the log no longer reaches will copy a store. Keeping the rest for it
    // would only pin a whole pack. Its next report replaces this.
    for (const Member& member : view.membership().members) {
      if (!view.find(member.id) && last_released_[member.id] < trimmed)
        last_released_[member.id] = UINT64_MAX;
    }
  }
  return {};
}

}  // namespace ahead::server::cluster

#include "sim/volumes/network.h"

#include <dirent.h>

namespace ahead::sim {
namespace {

// A volume as `ahead volume create` leaves it, and with a lease of numbers for each client.
std::string first_entry(VolumeId volume) {
  EntryWriter entry;
  const auto put = [&](std::string_view key, const auto& row) { entry.add({key, encode(row)}); };
  const auto folder = [](Ino ino) {
    return Inode{.ino = ino, .parent = Ino::root, .mode = S_IFDIR | 0777, .links = 2};
  };
  put(share_key(), ShareRow{.raised_to = kNewestVersion, .secret = kShareSecret, .volume = volume});
  for (uint32_t uid = 1; uid <= kMostClients; uid++)
    put(lease_key(uid * kLeaseInos), LeaseRow{uid});
  put(inode_key(Ino::root),
      InodeRow{.inode = folder(Ino::root), .is_ghost = volume != VolumeId::root});
  VolumeTable table{.volumes = {{.id = VolumeId::root}}};
  for (uint32_t id = 1; id < kVolumes; id++) {
    table.volumes.push_back({.id = VolumeId{id}});
    if (volume == VolumeId::root || volume == VolumeId{id})
      put(name_key(Ino::root, junction_of(VolumeId{id})), NameRow{root_of(VolumeId{id}), DT_DIR});
  }
  if (volume == VolumeId::root) {
    put(volume_table_key(), table);
  } else {
    put(inode_key(root_of(volume)),
        InodeRow{.inode = folder(root_of(volume)), .homes = {{Ino::root, 1}}});
  }
  return entry.finish(false);
}

}  // namespace

bool is_planted(std::string_view bug) {
  static const char* const planted = std::getenv("SIMULATE");
  return planted && bug == planted;
}

Network::Network(const std::function<LogWitness&(VolumeId)>& witness_of, bool keeps_dates) {
  for (uint32_t id = 0; id < kVolumes; id++) {
    const VolumeId volume{id};
    Group& group = groups.emplace_back(witness_of(volume));
    group.consensus.begin_with(first_entry(volume));
    for (int i = 0; i < 3; i++) {
      group.servers.emplace_back(group.consensus.add_member(), witness_of(volume),
                                 Server::Place{volume, 3600 * kSecond,
                                               std::bind_front(&Network::send, this), keeps_dates});
    }
  }
}

Server& Network::find_sequencer(VolumeId volume) {
  std::deque<Server>& servers = groups.at(uint32_t(volume)).servers;
  Server* server = &one_of(servers);
  for (int tries = 0; tries < 6 && !server->leads(); tries++) server = &one_of(servers);
  return *server;
}

void Network::send(Server& from, VolumeId volume, FromVolume message) {
  Link& link = links_[{&from, volume}];
  if (link.own_epoch != from.epoch()) {
    if (link.wire && percent(50)) link.wire->up.close();
    link = {.own_epoch = from.epoch()};
  }
  for (auto& [id, body] : message.questions) {
    if (!link.unanswered_since) link.unanswered_since = now();
    if (!std::holds_alternative<RecallLocks>(body)) continue;
    count("recalls of read locks");
    if (is_planted("forgotten-locks")) body = Probe{};
  }
  if (link.wire) link.wire->up.send(encode(ToServer{std::move(message)}));
  const bool is_silent =
      now() - link.unanswered_since.value_or(now()) > 250 * kMillisecond + 40 * latency_;
  if ((link.wire && !is_silent) || std::exchange(link.is_searching, true)) return;
  after(delay_of(4 * latency_), [this, &from, volume, &link, epoch = from.epoch()] {
    if (epoch == from.epoch()) connect(from, volume, link);
  });
}

void Network::connect(Server& from, VolumeId volume, Link& link) {
  link.is_searching = false;
  Server& peer = find_sequencer(volume);
  if (!peer.leads()) return;
  if (link.wire && percent(50)) link.wire->up.close();
  Wire& wire = *(link.wire = &wires_.emplace_back(latency_));
  link.unanswered_since.reset();
  peer.accept(wire);
  wire.down.on_message = [&from, volume, &link, &wire](const std::string& bytes) {
    if (link.wire != &wire || link.own_epoch != from.epoch()) return;
    const ToClient message = decode<ToClient>(bytes).value();
    const auto* const answer = std::get_if<ToVolume>(&message);
    if (!answer) {
      const std::string& reason = std::get<Refusal>(message).reason;
      expect(reason == "deposed" || reason == "not the sequencer" || reason == "it fell silent",
             "a volume was refused: ", reason);
      link.wire = nullptr;
      return from.hear(volume, std::nullopt);
    }
    link.unanswered_since.reset();
    if (answer->judgement.deferred) count("checks that made way for a writer");
    if (is_planted("early-release"))
      wire.up.send(encode(ToServer{FromVolume{from.volume(), now(), {}, {answer->question}}}));
    from.hear(volume, *answer);
  };
  from.hear(volume, std::nullopt);
}

void Network::keep_electing() {
  keep_doing(100 * kMillisecond, [this] {
    for (Group& group : groups) {
      if (!group.consensus.has_leader()) group.consensus.elect();
    }
  });
}

void Network::suffer() {
  if (wires_.empty()) return;
  count("faults between sequencers");
  Wire& wire = wires_[wires_.size() - 1 - below(std::min<size_t>(wires_.size(), 8))];
  Wire::Way& way = percent(50) ? wire.up : wire.down;
  percent(50) ? way.cut() : way.stall(up_to(2 * kSecond));
}

}  // namespace ahead::sim

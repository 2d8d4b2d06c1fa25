// The groups of servers, and the connections between their sequencers, which stand in for
// server/frontend/volume_links.cc.
#pragma once

#include "sim/servers/consensus.h"
#include "sim/servers/server.h"

namespace ahead::sim {

inline constexpr uint32_t kVolumes = 3;
inline constexpr uint64_t kMostClients = 5;

// The name of a volume's root, in the share's.
inline std::string junction_of(VolumeId volume) { return concat("v", uint32_t(volume)); }

// SIMULATE names a bug to plant, to show that the judge finds it.
bool is_planted(std::string_view bug);

class Network {
 public:
  struct Group {
    explicit Group(LogWitness& witness) : consensus(witness) {}

    Consensus consensus;
    std::deque<Server> servers;
  };

  explicit Network(const std::function<LogWitness&(VolumeId)>& witness_of,
                   bool keeps_dates = false);

  // One that thinks it is the volume's sequencer, if it can find one.
  Server& find_sequencer(VolumeId volume);
  // Something goes wrong between two sequencers.
  void suffer();
  // From now on, a group without a leader soon gets one.
  void keep_electing();

  std::deque<Group> groups;

 private:
  struct Link {
    Wire* wire = nullptr;
    Epoch own_epoch{};
    std::optional<Time> unanswered_since;
    bool is_searching = false;
  };

  void send(Server& from, VolumeId volume, FromVolume message);
  void connect(Server& from, VolumeId volume, Link& link);

  const Time latency_ = one_of({kMillisecond / 4, kMillisecond, 5 * kMillisecond});
  std::deque<Wire> wires_;
  std::map<std::pair<Server*, VolumeId>, Link> links_;
};

}  // namespace ahead::sim

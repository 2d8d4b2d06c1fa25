// Carries out the moves that the table of volumes asks for. It runs beside the root volume's
// sequencer and keeps no state that matters, so whoever succeeds that one carries on.
//
//  1. The administrator's command sets `moving_to`. Each server of that group then copies the
//     volume's store, and follows its log from there (resident.h). The volume is served as usual.
//  2. Once they are close behind, the mover has the volume's sequencer freeze it. That sends its
//     clients away, and logs one last entry with the table's `freeze` number. A server that has
//     that entry answers nobody, nor does any sequencer that succeeds this one.
//  3. Once a majority of the new group hold that entry durably, the mover writes the table with the
//     new group and generation. Its servers found a log that begins after that entry, and elect a
//     sequencer. The old group's servers delete their copies.
//
// If step 2 or 3 fails or takes long, the mover instead raises `freeze` in the table, which thaws
// the volume where it is. The table is only ever written by compare-and-swap, so a freeze ends in
// just one of these two ways, however many movers believe that they are the one.
//
// To a client a move is a failover. The store holds each stream's last batch, so one that is sent
// again applies once.
#pragma once

#include <map>

#include "server/cluster/peers/caller.h"
#include "server/volumes/resident.h"

namespace ahead::server::volumes {

class Mover {
 public:
  // `root` serves the root volume. `adopt` gives this server a newer table.
  Mover(const Premises& premises, const Resident& root,
        std::function<void(const VolumeTable&)> adopt)
      : premises_(premises), root_(root), adopt_(std::move(adopt)), caller_(premises.tls) {}

  // Takes each move as far as it can go now.
  void turn();

 private:
  void advance(const VolumeTable& table, const VolumeEntry& entry);
  // How the volume's next generation is doing, on each server of the new group that answers
  // and whose disk has not hung.
  std::vector<VolumeStatus> arrivals(const GroupEntry& group, const VolumeEntry& entry);
  bool has_hung_disk(const std::string& address);
  Result<Position> freeze(const VolumeTable& table, const VolumeEntry& entry);
  bool await_copies(const GroupEntry& group, const VolumeEntry& entry, Position last);
  // Does nothing if the table's entry is no longer `before`.
  bool write(const VolumeEntry& before, VolumeEntry after);

  const Premises& premises_;
  const Resident& root_;
  const std::function<void(const VolumeTable&)> adopt_;
  cluster::Caller caller_;

  struct Progress {
    uint32_t unused_freeze = 0;  // a number with which no mover can have frozen the volume
    int failures = 0;
    Clock::time_point not_before;
  };
  Epoch office_{};
  std::map<VolumeId, Progress> progress_;  // in this term of office
  // By server: how many probes of its disk it had finished, and when that was first seen.
  std::map<std::string, std::pair<uint64_t, Clock::time_point>> probes_;
};

}  // namespace ahead::server::volumes

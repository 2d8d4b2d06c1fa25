// Takes a cut: a point in each volume's log such that, with every write that it includes, it
// includes all that had been saved anywhere before that write was judged. It is what a power cut at
// one moment would leave, if the writes on their way to the log got there.
//
//  1. It asks every server which volumes it is the sequencer of.
//  2. It has those servers pause their sequencers, and waits for their word.
//  3. It releases them. Each sequencer that has written nothing since its pause takes any
//  snapshots,
//     and goes on at once. It answers with its point when that is saved, and when the log has
//     confirmed that no successor had begun to lead.
//
// Why it is exact: call T the moment between steps 2 and 3. A volume is in the cut only if its word
// came before T, and its release came after T and found it with nothing written, and still the
// only sequencer. So its point has just the writes that were judged before T. A write that another
// depends on was saved, and so judged, before that one was judged. That holds by way of any third
// volume or person, so any subset of a cut is a cut, and a volume that fails spoils no other.
//
// Each step is one message to each server, however many volumes it has. Writers wait only from
// step 2 to step 3, and for kLongestPause if this server dies in between.
#pragma once

#include <map>
#include <random>

#include "base/clock.h"
#include "server/cluster/peers/messages.h"

namespace ahead::server::volumes {

// The servers of all groups. Each call asks them all at once, and leaves out those that have not
// answered in time.
class CutServers {
 public:
  template <class T>
  using ByServer = std::map<std::string, T>;

  virtual ~CutServers() = default;

  // It may return as soon as each of `volumes` has a sequencer.
  virtual ByServer<std::vector<VolumeStatus>> survey(const std::vector<VolumeId>& volumes) = 0;
  virtual ByServer<std::vector<VolumeAtCut>> pause(const ByServer<cluster::PauseVolumes>& orders,
                                                   Clock::duration patience) = 0;
  virtual ByServer<std::vector<VolumeAtCut>> release(
      const ByServer<cluster::ReleaseVolumes>& orders, Clock::duration patience) = 0;
  virtual void rest(Clock::duration time) = 0;
};

// For one thread. It has no clock or socket of its own.
class Cutter {
 public:
  // How long a server waits for the log to save its points. Read leases can hold an entry back.
  static constexpr std::chrono::seconds kSaveWithin{10};

  Cutter(CutServers& servers, uint64_t seed) : servers_(servers), random_(seed) {}

  // It does not wait for a volume that is down: call it again for that.
  Cut take(const cluster::TakeCut& wish);

 private:
  using Sequencers = CutServers::ByServer<std::vector<VolumeId>>;
  using Results = std::map<VolumeId, VolumeAtCut>;

  Sequencers find_sequencers(const std::vector<VolumeId>& volumes, Results& results);
  // False if nothing was taken, and it is worth trying again.
  bool try_to_cut(const Sequencers& sequencers, const SnapshotsAtCut& snapshots,
                  Clock::duration window, bool accepts_gaps, Results& results);

  CutServers& servers_;
  std::mt19937_64 random_;
};

}  // namespace ahead::server::volumes

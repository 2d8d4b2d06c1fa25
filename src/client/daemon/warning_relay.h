// Carries warnings (wire/protocol/warnings.h) between this client's jobs and the sequencers.
//
// A job knows nothing of volumes or connections. This asks each volume for its part of the job's
// facts, asks again after a failover, and sees to it that every Warning gets exactly one
// WarningEnd, since the job's processes may be paused until then.
//
// A job must run for a while to know what to ask for, and an incremental build is half over by
// then. So for its first moments it *inherits* the facts of the last run of its command.
//
// It has no socket or clock, and runs on the engine's thread.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "wire/protocol/local.h"

namespace ahead::client {

class WarningRelay {
 public:
  struct Driver {
    // Drops the message unless that volume has a sequencer which understands it.
    std::function<void(VolumeId, const ToServer&)> tell;
    std::function<void(Time delay, std::function<void()>)> after;
  };
  using Deliver = std::function<void(const ToJob&)>;

  // A warning whose end has not come by then, as behind a cut link, is ended here.
  static constexpr Time kPatience = 2 * kSecond;
  static constexpr Time kInheritanceLasts = 3 * kSecond;

  explicit WarningRelay(Driver driver) : driver_(std::move(driver)) {}

  // From a job. `deliver` must not call the relay.
  void begin(StreamId stream, const JobHello& hello, Deliver deliver);
  void ask(AskWarnings wish);
  void mark(const Mark& mark);
  void forget(StreamId stream);

  // From the servers. The cache must have an end's facts already.
  void receive(VolumeId volume, Warning warning);
  void receive(VolumeId volume, const WarningEnd& outcome);
  void note_verdict(const Verdict& verdict);
  void welcomed(VolumeId volume);

 private:
  // A warning, until it has ended, and its mark and the batches ahead of that have gone through.
  struct Relayed {
    VolumeId volume{};
    uint64_t id = 0;  // its sequencer's
    bool has_ended = false;
    std::optional<uint64_t> marked_after;  // 0 once that batch has its verdict
  };
  struct Job {
    Deliver deliver;
    size_t command = 0;  // a hash, with its folder
    std::vector<Subject> own, inherited;
    bool was_warned = false;
    std::map<VolumeId, std::vector<Subject>> facts;  // as the sequencers have been asked
    std::map<uint64_t, Relayed> warnings;            // by the id that the job knows
    uint64_t last_verdict = 0;
  };

  struct Legacy {
    size_t command = 0;
    std::vector<Subject> facts;
    int quiet_runs = 0;  // heirs, since one was last warned
  };

  void ask_sequencers(StreamId stream, Job& job);
  bool has_room() const;
  void bequeath(const Job& job);
  void end(WarningEnd outcome);
  void drop_warnings(StreamId stream, const std::function<bool(VolumeId)>& is_lost);

  const Driver driver_;
  std::map<StreamId, Job> jobs_;
  std::deque<Legacy> legacies_;  // the newest last
  uint64_t last_id_ = 0;
};

}  // namespace ahead::client

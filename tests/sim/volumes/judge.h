// The judge of several volumes. It hears what clients submit and are told, and what each log
// commits, and keeps one model of the whole share.
//
// It asks for more than serializability: the order is that in which the logs commit, by the
// simulator's clock. At the moment when a batch commits in one volume, its guesses must be true of
// what every other has committed, since anybody could look there just then, with a fetch that no
// sequencer hears of.
#pragma once

#include <deque>

#include "sim/servers/history.h"
#include "sim/volumes/network.h"

namespace ahead::sim {

struct Share {
  Model& operator[](VolumeId volume) { return volumes[uint32_t(volume)]; }
  const Model& operator[](VolumeId volume) const { return volumes[uint32_t(volume)]; }
  // Plays all of a batch's steps, or only those of one volume.
  Model::Conflicts run(const Batch& batch, std::optional<VolumeId> only = {});

  std::array<Model, kVolumes> volumes;
};

class Judge {
 public:
  Judge();

  LogWitness& witness_of(VolumeId volume) { return logs_[uint32_t(volume)]; }
  const MemoryStore& store_of(VolumeId volume) const { return logs_[uint32_t(volume)].store; }

  void submitted(const Batch& batch);
  void answered(StreamId stream, uint64_t id, const Result<Judgement>& answer);
  // The newest state, or one a little older.
  const Share& recent() const;

 private:
  enum class Fate : uint8_t { open, passed, refused, unknown };

  struct Submission {
    Batch batch;
    bool mutates = false;
    size_t earliest = 0;       // the newest state when it was submitted
    std::optional<size_t> at;  // the state that it made, or in which its guesses were right
    Fate fate{};
  };
  struct Stream {
    std::map<uint64_t, Submission> batches;
    size_t reached = 0;
    std::set<VolumeId> fenced_in;
    bool was_robbed = false;  // another stream has taken a lock that it lost
  };
  struct Log final : LogWitness {
    Log(Judge& owner, VolumeId id) : judge(owner), volume(id) {}
    void committed(std::string_view entry) override { judge.committed(*this, entry); }

    Judge& judge;
    VolumeId volume;
    MemoryStore store;
  };

  void committed(Log& log, std::string_view entry);
  void replay(VolumeId volume, StreamId id, const std::optional<StreamRow>& row);
  // Finds a place in the order for this batch, which has passed, and for those before it.
  void place(Stream& stream, uint64_t id);
  void check_failure(const Submission& submission, const Verdict& verdict) const;
  void check_store(const Log& log) const;

  std::deque<Log> logs_;
  std::deque<Share> states_{1};
  std::map<StreamId, Stream> streams_;
  std::map<Ino, StreamId> lost_locks_;
};

}  // namespace ahead::sim

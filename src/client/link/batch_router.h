// Sends each batch to the volume that it changes, and keeps a stream's order across volumes.
//
// A batch changes one volume at most, and its guesses may be about any. One that changes nothing
// goes where the batch before it went. Batches are pipelined whichever way they go: one that
// follows a batch of another volume says so, and its sequencer asks the other's for that verdict.
// So a job that alternates between two volumes makes no extra round trip. See
// docs/internals/ordering.md.
//
// Verdicts are handed back in the stream's order, and mean what they mean in one volume. Two things
// can happen only here:
//
//  - A sequencer skips a batch although its predecessor passes, because it could not find that out
//    in time. Once all that was sent behind it has been answered, those are sent again, as a new
//    *attempt*.
//  - A batch without mutations passes, its successor in another volume is saved, and then the first
//    verdict is lost with its connection. Sent again, the batch may fail. So such a failure counts
//    only once its successors are known not to have passed.
//
// Like Session it has no socket or clock, and a handler may call it.
#pragma once

#include <set>

#include "client/link/session.h"

namespace ahead::client {

class BatchRouter {
 public:
  // Each volume's Session.
  struct Volumes {
    std::function<std::shared_ptr<const Batch>(VolumeId, Batch, Session::OnJudgement,
                                               Deduplication)>
        submit;
    std::function<void(VolumeId, StreamId)> end_stream;
    // Calls `done` once that volume's sequencer has answered something, or has been given up on.
    std::function<void(VolumeId, std::function<void(Status)> done)> await;
    // Hears each time that a stream's sequencer could not reach that volume, and with none once the
    // stream is past that. An error ends the stream.
    std::function<Status(StreamId, std::optional<VolumeId>)> note_unreachable =
        [](StreamId, std::optional<VolumeId>) { return Status(); };
    std::function<bool(VolumeId, StreamId)> has_sent_none;
    std::function<void(VolumeId, StreamId)> withdraw;
  };

  explicit BatchRouter(Volumes volumes) : volumes_(std::move(volumes)) {}

  // As in Session. A batch that changes two volumes is answered with EXDEV, and ends its stream.
  std::shared_ptr<const Batch> submit(Batch batch, Session::OnJudgement done,
                                      Deduplication deduplication = {});
  // The stream's next batch goes there, if it is empty.
  void aim(StreamId id, VolumeId volume) { streams_[id].aimed_at = volume; }
  // Answers as skipped the first batches, if they change nothing and the next follows from none.
  void skip_forgotten(StreamId id);
  // Whether the stream has changes that wait for one of those volumes, and no server has passed
  // any of its open batches or ever could.
  bool may_give_back(StreamId id, const std::vector<VolumeId>& down) const;
  // Answers them all as skipped, if that is so.
  void give_back(StreamId id, const std::vector<VolumeId>& down);
  void end_stream(StreamId id);
  bool has_open_batches(StreamId id) const {
    return streams_.contains(id) && !streams_.at(id).open.empty();
  }
  std::set<VolumeId> volumes_awaited_by(StreamId id) const;
  // With those in which a batch that has no verdict yet may have taken a lock.
  std::set<VolumeId> volumes_locked_by(StreamId id) const;
  // Whether any stream has a lock there, or a batch for it.
  bool has_work_in(VolumeId volume) const;

 private:
  // A file, an owner within the stream, and whether it is a flock.
  using LockId = std::tuple<Ino, uint64_t, bool>;

  struct OpenBatch {
    enum class State : uint8_t { unsent, sent, answered };

    bool has(Verdict::Outcome outcome) const {
      return state == State::answered && *answer && (*answer)->verdict.outcome == outcome;
    }

    uint64_t id = 0;
    uint64_t after = 0;
    std::vector<StreamId> guards;
    Session::OnJudgement done;
    Deduplication deduplication;
    std::shared_ptr<const Batch> batch;

    std::optional<VolumeId> volume;  // that it changes, or else that its last step is about
    bool mutates = false;
    std::vector<std::pair<LockId, bool>> locks;  // taken, or given up altogether
    std::vector<std::pair<StreamId, LockId>> taken_over;

    State state = State::unsent;
    VolumeId sent_to{};
    std::optional<Result<Judgement>> answer;
  };

  struct Stream {
    std::deque<OpenBatch> open;
    uint64_t last_passed = 0;
    uint32_t attempt = 0;
    std::vector<VolumeId> used;
    VolumeId last_volume{};
    std::optional<VolumeId> aimed_at;
    std::set<LockId> locks;
    std::optional<TimeFloor> floor;  // as the last batch that changed anything left it
    VolumeId floor_from{};
    std::optional<Error> broken;
    std::optional<VolumeId> awaits_volume;
    bool is_advancing = false;
    bool ended = false;
  };

  static void survey(const Batch& batch, OpenBatch& open);
  // Counts its first `batches` open ones as passed.
  static std::set<VolumeId> volumes_locked_by(const Stream& holder, size_t batches);
  void advance(StreamId id);
  void skip_first(StreamId id, size_t count);
  // These three return whether they did anything.
  bool settle_first(StreamId id, Stream& stream);
  bool send_next(Stream& stream);
  bool deliver_first(Stream& stream, Result<Judgement> answer);
  void try_again(StreamId id, Stream& stream);
  static bool may_send(const Stream& stream, size_t index);
  std::shared_ptr<const Batch> send(Stream& stream, size_t index, Batch batch,
                                    Deduplication deduplication);
  void add_guards(const Stream& stream, size_t index, Batch& batch, Crossing& crossing) const;
  void hear(StreamId id, uint64_t batch, Result<Judgement> answer);

  const Volumes volumes_;
  std::map<StreamId, Stream> streams_;
};

}  // namespace ahead::client

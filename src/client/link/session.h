// What a client has asked of the servers and not yet heard back. It sends each stream's batches in
// order, sends them again on a new connection so that each applies once, and hands back verdicts
// in order. No sockets, clocks or cache: a simulator or a load generator can hold thousands.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <map>

#include "base/result.h"
#include "client/link/handles.h"
#include "wire/content/deduplicate.h"
#include "wire/net/message.h"
#include "wire/protocol/messages.h"

namespace ahead::client {

// How one batch's blocks may be left out. Without `find_origin` it is sent whole.
struct Deduplication {
  FindOrigin find_origin;  // may be called on another thread
  std::vector<Ino> pins;
  // Keeps the hashes that are worked out for the batch. It may be used until the verdict is heard.
  std::shared_ptr<BlockHashes> hashes;
};

// A handler may call the session, and may be called before the call that took it returns.
class Session {
 public:
  // Takes an encoded ToServer. Called only between connected() and disconnected().
  using Send = std::function<void(std::string message, Lane lane)>;
  // For the bulk lane: `make` gives the message, and may run on another thread. Keeps their order.
  using SendBulk = std::function<void(std::function<std::string()> make)>;
  using OnJudgement = std::function<void(const Batch&, Result<Judgement>)>;
  // Called until a Reply has no `more`. After a reconnect a long answer starts again.
  using OnReply = std::function<void(Reply)>;
  // Gives Batch::doubted_groups, each time that a batch is sent.
  using DoubtsAbout = std::function<std::vector<uint32_t>(const AssumedGroups&)>;
  // All or none.
  struct Deadlines {
    // Gives Batch::expires, each time that a batch is sent. So many bytes, its own included, are
    // then on their way.
    std::function<std::optional<Expiry>(const Batch&, size_t queued_bytes)> expiry_for;
    // No more of the stream's large batches are sent while so many bytes of them are on their way.
    std::function<size_t(StreamId)> window_for;
    // Hears each verdict as it arrives.
    std::function<bool(const Verdict&)> is_to_be_sent_again;
    // Gives Batch::alive_at, each time that a batch is sent which expires and has none of its own.
    std::function<std::optional<Date>()> alive_at;
  };

  explicit Session(Send send, SendBulk send_bulk = {}, HandlesFor handles_for = {},
                   DoubtsAbout doubts_about = {}, Deadlines deadlines = {})
      : send_(std::move(send)),
        send_bulk_(std::move(send_bulk)),
        handles_for_(std::move(handles_for)),
        doubts_about_(std::move(doubts_about)),
        deadlines_(std::move(deadlines)) {}

  std::shared_ptr<const Batch> submit(Batch batch, OnJudgement done,
                                      Deduplication deduplication = {});
  // Takes effect once the stream's batches have been judged.
  void end_stream(StreamId id);
  // Whether none of the stream's open batches has ever left this machine.
  bool has_sent_none(StreamId id) const;
  // Forgets them, with no answer, if that is so.
  void withdraw(StreamId id);
  // Gives the request its id.
  void ask(Request request, OnReply on_reply);

  // A server has sent a Welcome. Nothing more may be passed on from earlier connections.
  // A question that its version lacks fails with EPROTONOSUPPORT.
  void connected();
  void disconnected();
  void receive(Judgement judgement);
  void receive(Reply reply);

  // Fails all that is unanswered; requests with EIO. Only while disconnected.
  void give_up(const Error& why, const std::function<bool(StreamId)>& spares = {});

  size_t open_batches() const { return open_batches_; }
  size_t open_requests() const { return requests_.size(); }
  bool waiting() const { return open_batches_ > 0 || !requests_.empty(); }

 private:
  // What replaces a batch's own fields in one sending.
  struct Envelope {
    void address(Batch& batch) const;

    uint64_t after = 0;
    std::vector<uint32_t> doubted_groups;
    std::optional<Expiry> expires;
    std::optional<Date> alive_at;
    bool waits_for_turn = false;
    std::optional<TimeFloor> floor;
  };

  // What another thread may be making a message of.
  struct Content {
    std::string message(const Envelope& envelope, bool deduplicates);

    const Batch batch;
    const Deduplication deduplication;
    std::atomic<bool> deduplicated = false;  // when it was first sent
  };

  struct OpenBatch {
    bool is_large() const { return content->batch.steps.size() > kUrgentBatchBytes; }

    std::shared_ptr<Content> content;
    uint64_t id = 0;
    uint64_t after = 0;
    OnJudgement done;
    int sendings = 0;
    std::unique_ptr<PresentedHandles> presented;  // null unless a verdict has called for some
  };

  struct Stream {
    size_t bulk_bytes() const;  // of its large batches that are on their way

    std::deque<OpenBatch> open;
    size_t sent = 0;           // how many of them, on this connection
    size_t obsolete = 0;       // verdicts still to come for batches that have since been sent again
    uint64_t last_passed = 0;  // the id of the latest batch known to have passed
    uint64_t last_bulk = 0;    // and of the latest in the bulk lane, which none may overtake
    size_t window = SIZE_MAX;  // the most to have sent at once
    std::optional<Error> broken;
    // As its last verdict gave it. A new sequencer does not know it until a batch has brought it.
    std::optional<TimeFloor> floor;
    bool is_floor_known = false;
    bool doubts_date = false;    // its first batch has one, and was sent on an earlier connection
    bool was_overtaken = false;  // since it was last idle
    bool ended = false;
    bool is_draining = false;  // sent again behind the obsolete ones, a batch would expire again
    bool deduplicates = true;  // until the server has lacked a chunk, as it then will others
  };

  struct OpenRequest {
    Request request;
    OnReply on_reply;
  };

  // Kept until a verdict counts it, in case the connection loses it. An older server counts none,
  // so there the verdict on a batch that was sent after it must do, though that can overtake it.
  struct Ending {
    StreamId stream{};
    std::optional<std::pair<StreamId, uint64_t>> witness;
    uint64_t number = 0;  // among those sent on this connection, from 1
  };

  std::vector<StreamId> stream_ids() const;
  void advance(StreamId id);
  size_t bulk_bytes() const;  // of the large batches that are on their way
  void send_batch(Stream& stream, OpenBatch& open);
  // Presents handles for what the verdict found missing. Returns whether to send the batch again.
  bool present_handles(OpenBatch& open, const Judgement& judgement);
  void finish_first(Stream& stream, Result<Judgement> outcome);
  void send_ending(Ending& ending);
  void send_request(uint64_t id);

  Send send_;
  SendBulk send_bulk_;
  HandlesFor handles_for_;
  DoubtsAbout doubts_about_;
  Deadlines deadlines_;
  bool connected_ = false;
  std::map<StreamId, Stream> streams_;
  std::vector<StreamId> held_back_;  // by kBulkWindowBytes
  size_t open_batches_ = 0;
  std::vector<Ending> endings_;
  uint64_t endings_sent_ = 0;  // on this connection
  std::map<uint64_t, OpenRequest> requests_;
  uint64_t last_request_ = 0;
};

}  // namespace ahead::client

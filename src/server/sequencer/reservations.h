// The one place where a batch waits for somebody who counts on what it would change.
//
// A *reservation* says that a fact must stay as it is, until a time or until it is released. A
// batch that would change a reserved fact is undone and joins the *queue*. Only its own stream
// waits, and it is judged afresh when it is woken. Whoever made a reservation knows how to ask for
// it back, and sets an alarm here for when to stop asking. Nothing is stored, so a new sequencer
// begins by reserving every fact on behalf of its predecessor's holders.
//
// Readers must not starve a writer. One that has waited for a hold gets a *turn*, in which its
// facts are not held again. One that waits for a read lock *claims* its facts against younger
// batches, until it has its verdict or has to wait for something slower.
//
// It has no thread or clock of its own.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "server/sequencer/sessions.h"
#include "server/sequencer/stamps/stamped_holds.h"

namespace ahead::server {

// Which of two batches that are in each other's way goes first: the lower.
using Seniority = std::pair<Time, StreamId>;
// A stream's next batch on one connection.
struct WaiterId {
  auto operator<=>(const WaiterId&) const = default;

  StreamId stream{};
  const Caller* caller = nullptr;
};
// Has the batches that wait for this obstacle judged again.
using Wake = std::function<void(const void* obstacle)>;

class Reservations {
 public:
  using Moment = Clock::time_point;

  // In the order in which a batch waits for them.
  enum class Kind : uint8_t {
    lease,      // a client has yet to give a folder back: see read_leases.h
    warning,    // a job has yet to answer the warning of this very batch: see warnings.h
    hold,       // see hold()
    read_lock,  // another volume's batch has guessed the fact: see spanning/read_locks.h
    content,    // another batch's new content for the file is being hashed: see content_job.h
  };

  // Long enough for a link of 250 ms. Over a slower one, each turn takes a round trip.
  static constexpr Time kLongestHold = 350 * kMillisecond;

  explicit Reservations(Wake wake) : wake_(std::move(wake)) {}

  // It must be given the time after each message has arrived, and again by next_due().
  void set_clock(Moment now);
  Moment now() const { return now_; }
  Moment next_due() const { return alarms_.empty() ? Moment::max() : alarms_.begin()->first; }
  void set_alarm(Moment at, std::function<void()> ring) { alarms_.emplace(at, std::move(ring)); }

  // These come in pairs, and may overlap.
  void reserve(Kind kind, FactKey fact);
  void release(Kind kind, FactKey fact);

  // Keeps a batch's guesses true for a moment after it has passed. Returns for how long, maybe 0.
  //
  // A job makes its effects on local disk only once it has the verdict. If it raised a flag there
  // and then guessed that a colleague's flag on the share was down, the colleague could raise hers
  // and find the job's down, all while the verdict is on its way. The job makes sure by its own
  // clock that it was in time, and otherwise has its guesses checked again. A hold needs no
  // release, so a client that is cut off delays a writer once, by at most kLongestHold.
  Time hold(uint32_t uid, StreamId holder, std::span<const FactKey> facts,
            std::span<const StampedFacts> stamped, Time wanted);
  // The holds of stamped facts are known only by their directory. A fact must be brought out of
  // there before admit() is asked about it, and before its file leaves that directory.
  void bring_out(Ino folder, Ino file);
  void bring_out(Ino folder, std::string_view name);
  // For a writer that needs no turn for its next batch, since the holders will be warned of that.
  void end_turn(std::span<const FactKey> changes);

  // If not, admit() would let every batch by.
  bool any(Kind kind) const {
    return kind == Kind::hold ? now_ < last_hold_ends_ : reserved_[static_cast<size_t>(kind)] > 0;
  }
  // Null if no reservation of this kind is in the way. Otherwise the writer is in the queue, and
  // is to wait for the obstacle that this returns. `seniority` is for its claim.
  const void* admit(WaiterId writer, Kind kind, std::span<const FactKey> changes,
                    Seniority seniority = {});
  bool is_claimed(std::span<const FactKey> facts, Seniority against) const;
  // The batch has its verdict.
  void leave(WaiterId writer);
  void disconnect(const Caller& caller);

 private:
  // A fact and a kind.
  enum class Key : uint64_t {};
  struct Entry {
    size_t count = 0;  // of those that last until they are released
    HoldEnds ends;
    uint32_t payer = 0;  // of a hold
  };
  struct Waiter {
    std::vector<Key> awaited;  // it is in the Line of the last one
    std::vector<Key> claimed;
    std::optional<Seniority> seniority;  // while it has a claim
  };
  // The writers who want one key.
  struct Line {
    std::vector<Waiter*> waiters;
    absl::InlinedVector<Seniority, 1> claims;
  };

  static Key key_of(Kind kind, FactKey fact);
  void add_hold(FactKey fact, const HoldEnds& ends);
  void bring_out(Ino folder, FactKey fact);
  const void* admit_past_holds(WaiterId writer, std::span<const FactKey> changes);
  bool is_reserved(Key key) const;
  // Lines the waiter up for the last of its keys that is still reserved, or else wakes it.
  void await_next(Waiter& waiter);
  void step_out(Waiter& waiter);
  void close_if_empty(Key key);

  const Wake wake_;
  Moment now_, last_hold_ends_;
  Moment next_sweep_ = Moment::max();
  absl::flat_hash_map<Key, Entry> table_;
  size_t reserved_[static_cast<size_t>(Kind::content) + 1] = {};
  static constexpr size_t kMostHeldFacts = 1 << 21;
  SharedRoom held_{kMostHeldFacts};  // including those that are over and not yet swept
  StampedHolds stamped_;
  std::multimap<Moment, std::function<void()>> alarms_;

  std::map<WaiterId, Waiter> queue_;
  absl::flat_hash_map<Key, Line> lines_;
  absl::flat_hash_map<FactKey, Moment> turns_;  // when each ends
};

}  // namespace ahead::server

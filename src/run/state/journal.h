// Everything that a job has guessed or done and the world does not know yet, in causal order.
//
//   released <= confirmed <= passed <= last boundary <= tail
//
// A boundary closes a batch. Once the server has passed it, the supervisor makes those of its
// outside effects that may fail (run/state/effects.h). Then it is confirmed and can no longer be
// undone. Once the rest of its held output has left, it is released and its records are freed.
#pragma once

#include "fs/batch_cost.h"
#include "fs/volume.h"
#include "run/state/containers.h"
#include "run/state/effects.h"
#include "run/state/lock.h"

namespace ahead::run {

struct Process;

// The kinds are declared in run/state/records.h.
struct Record {
  enum class Kind : uint8_t {
    boundary,
    guesses,
    edge,
    remark,
    change,
    output,
    move,
    hold,
    release,
    pipe_write,
    pipe_read,
    region_step,
    birth,
    exit,
    reap,
    signal_send,
    signal_take,
    edit,
  };

  Record* next = nullptr;
  Process* process = nullptr;  // whose rollback undoes it
  Position at = 0;
  Key affects[2] = {};
  uint32_t cost = 0;  // towards the cap
  Kind kind{};
  bool undone = false;

  template <class R>
  R* as() {
    return kind == R::kKind ? static_cast<R*>(this) : nullptr;
  }
};

class Journal {
 public:
  enum class Urgency : uint8_t { idle, due, urgent };

  // The extra bytes follow the record.
  template <class R>
  R& append(Process* process, size_t extra_bytes = 0) REQUIRES_JOB_LOCK {
    R& record = *new (reserve(sizeof(R) + extra_bytes)) R();
    record.kind = R::kKind;
    record.process = process;
    link(record, sizeof(R) + extra_bytes);
    return record;
  }
  // Adds to a record whose bytes stop at `end`. False unless it is the newest, and there is room.
  bool extend(Record& record, const char* end, size_t bytes) REQUIRES_JOB_LOCK;
  void note_rewritten(uint64_t bytes) REQUIRES_JOB_LOCK { rewritten_bytes_ += bytes; }
  // Counts memory that is kept elsewhere until the record is released.
  void charge(Record& record, uint32_t bytes) REQUIRES_JOB_LOCK;
  // A position of its own for something that needs no record.
  Position tick() REQUIRES_JOB_LOCK { return ++tail_; }

  // Moves every process's buffered guesses in, and closes the batch.
  Record& close_batch() REQUIRES_JOB_LOCK;
  // Frees what precedes this boundary.
  void release_through(Record& boundary) REQUIRES_JOB_LOCK;

  // Closes the open batch if this position is in it, and then returns true.
  bool close_batch_that_holds(Position position) REQUIRES_JOB_LOCK;
  // A batch changes one volume at most. If the open one has changed another than this, it is
  // closed, and this returns true.
  bool close_batch_unless_it_may_change(VolumeId volume) REQUIRES_JOB_LOCK;
  // The open batch is not to be sent until this effect, of an earlier batch, has been made.
  void raise_barrier(Position effect) REQUIRES_JOB_LOCK;
  Position open_barrier() const { return open_barrier_; }
  bool has_barriers() const { return last_barrier_ > released; }
  // A change has no stamp once it is confirmed, so anybody may have heard of the output before it.
  Position overtaken_by_saved() const { return std::min<Position>(last_overtaken, confirmed); }
  // A turn is a run of batches that can all be on their way at once. A barrier for an effect of the
  // present turn begins the next, which is sent a round trip later.
  bool would_begin_turn(Position effect) const {
    return effect > std::max(turn_began_, passed.load());
  }
  size_t waiting_turns() const;
  uint64_t turns() const { return turn_count_; }

  // Asks the supervisor for a batch boundary: in its own time, or now because somebody waits.
  void ask_to_close_batch(Urgency urgency) REQUIRES_JOB_LOCK;
  Urgency urgency() const { return urgency_; }

  // The last boundary to be released. The rest follow it.
  Record& oldest() const REQUIRES_JOB_LOCK { return *oldest_; }
  Position tail() const { return tail_; }
  // Needs no lock.
  void touch_tail() const { touch(__atomic_load_n(&newest_, __ATOMIC_RELAXED)); }
  Position last_boundary() const { return last_boundary_; }
  uint64_t bytes() const { return bytes_; }
  bool batch_is_full() const;
  bool batch_is_being_rewritten() const { return rewritten_bytes_ > open_bytes_ / 16; }
  // Much of it may yet be replaced or die, and it holds nothing that the world is waiting for.
  bool batch_may_linger() const {
    return !is_awaited && (batch_is_being_rewritten() || scratch_file != Ino::none);
  }
  // Somebody outside the job may be waiting for what it holds: a line, a lock or a stream's end.
  bool batch_has_news_for_outside() const {
    return std::max({last_output_, last_lock, last_sent, last_close}) > last_boundary_;
  }

  // For readers without the lock: every record up to here has had its whole effect.
  Position published() const { return published_; }
  void publish() {
    if (published_.load(std::memory_order_relaxed) != tail_) published_ = tail_;
  }

  Position last_on_mount = 0;  // held write to an inherited file of the share
  Position last_guess = 0;     // when a process last began to guess
  Position last_change = 0;    // of the share
  Position last_lock = 0;      // or unlock, of the share
  VolumeId last_changed_volume{};
  Position last_sent_ahead = 0;          // boundary: see send_shown_time_ahead()
  Position last_local = 0;               // of a local file
  Position last_dependency = 0;          // of any process: see Process::depend_through()
  Position last_close = 0;               // that can be seen: see record_visible_close()
  Position last_sent = 0;                // of a stream that the job opened itself
  std::atomic<Position> last_in_flight;  // on standard output or error
  std::atomic<Position> last_overtaken;  // output that a change to the share has not waited for
  Position last_effect = 0;  // on the outside, that is made before its batch is confirmed
  bool has_looks_after_output = false;  // the open batch: see Look::follows_output
  // These three concern the open batch, and only when it is closed.
  BatchCost cost;           // to the sequencer
  Ino scratch_file{};       // the last to be made as temporary files are, unless it has been kept
  bool is_awaited = false;  // it has held output, closes a stream or changes a lock
  EventCount progress;      // notified when either of the next two rises
  // From here to `last_boundary_` is read by every call, and changes only with each batch. A
  // field that changed with each record would take this cache line from every core.
  alignas(64) std::atomic<Position> confirmed;
  std::atomic<Position> released;
  std::atomic<Position> passed;  // outside effects up to here may be under way
  Position last_rollback = 0;

 private:
  struct Segment;

  void* reserve(size_t bytes) REQUIRES_JOB_LOCK;
  void link(Record& record, size_t bytes) REQUIRES_JOB_LOCK;

  Position last_boundary_;
  alignas(64) std::atomic<Position> published_;
  alignas(64) Position tail_;
  std::atomic<Urgency> urgency_;
  uint64_t bytes_;
  uint64_t open_bytes_;
  uint64_t open_guess_bytes_;
  uint64_t rewritten_bytes_;  // since the last batch boundary, over bytes that were not saved yet
  Position last_output_;
  Position open_barrier_;
  Position last_barrier_;
  Position turn_began_;
  Position barriers_[kMaxBarriers];  // those that began the latest turns
  uint64_t turn_count_;
  Record* oldest_;  // the last batch boundary to be released
  Record* newest_;
  Segment* first_segment_;
  Segment* last_segment_;
};

}  // namespace ahead::run

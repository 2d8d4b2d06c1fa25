// When to close a batch.
//
// Every boundary costs each process that writes and then guesses a new checkpoint, and the servers
// a commit. But nothing is shown or saved until its batch has been closed. So a batch is closed at
// once if somebody waits for it, and otherwise as late as nobody would notice.
#pragma once

#include "base/limits.h"
#include "fs/inode.h"
#include "run/policy/switches.h"

namespace ahead::run {

struct OpenBatchSize {
  uint64_t bytes = 0;
  uint64_t guess_bytes = 0;
  bool is_being_rewritten = false;
  bool is_plain_stream = false;  // it has needed no checkpoint, and nothing queues before it
};

// A batch of nothing but guesses is closed sooner. That costs no checkpoints, and lets the server
// check one part while the next is made. So is one of plain writes, unless they queue anyway. One
// that is being rewritten stays open to take in more.
constexpr bool is_full(const OpenBatchSize& batch) {
  if (batch.guess_bytes == batch.bytes) return batch.bytes >= kMaxOpenGuessBytes;
  if (batch.guess_bytes >= kMaxOpenMixedGuessBytes) return true;
  if (batch.is_being_rewritten) return batch.bytes >= kMaxOpenRewrittenBytes;
  return batch.bytes >= (batch.is_plain_stream ? kBatchTargetBytes : kMaxOpenBytes);
}

// The supervisor's timing of boundaries. All times are by the steady clock.
class CutTimer {
 public:
  struct OpenBatch {
    bool is_urgent = false;  // somebody waits for it
    // What is rewritten or removed before the batch closes need not be sent.
    bool is_rewritten_behind_another = false;  // so it could not be confirmed yet anyway
    bool may_shrink = false;                   // and it holds no output
    Time dearest_fork = 0;  // of a large process since the last boundary, with the faults after it
  };
  struct Cut {
    uint64_t processes_born = 0;      // in the batch
    uint64_t dearest_checkpoint = 0;  // of those that the boundary before has made necessary
    bool is_short_of_room = false;
  };

  explicit CutTimer(Policies policies) : policies_(policies) {}

  void note_empty() { due_since_ = put_off_since_ = spared_until_ = 0; }
  // Whether the open batch, which is not empty, should be closed now.
  bool is_due(Time now, Time round_trip, const OpenBatch& batch) {
    if (due_since_ == 0) due_since_ = now;
    dearest_fork_ = batch.dearest_fork;
    lingers_until_ = lingers(now, batch) ? now + kLingerStep : 0;
    return put_off_since_ || now >= deadline(round_trip, batch.is_urgent);
  }
  // When is_due() should be asked again.
  Time deadline(Time round_trip, bool is_urgent) const {
    if (put_off_since_) return put_off_until_;
    if (is_urgent) return last_cut_ + kUrgentGap;
    return std::max({due_since_ + lazy_gap(round_trip), lingers_until_, spared_until_});
  }
  // The batch is due, but nobody waits for it. Whether it stays open for a moment longer, because
  // the boundary would cost a busy process a dear checkpoint: a JVM of 130 MB copies pages for 30
  // ms after each. `dearest(least)` gives the highest such cost, or 0 if none is over `least`.
  bool spares(Time now, bool is_awaited, auto dearest) {
    const Time open_for = now - due_since_;
    // The longer a batch is open, the likelier a guess in it goes stale, and the more is redone.
    const Time longest =
        is_awaited ? kLongestGap
                   : std::clamp(4 * (due_since_ - failed_at_), kLongestGap, kLongestGapUnawaited);
    if (!policies_.has(Policy::large_gap) || put_off_since_ || open_for >= longest) return false;
    // A twentieth of its time may go on checkpoints, and a tenth once saves begin to lag.
    if (dearest(open_for / (open_for < kLongestGap ? 20 : 10)) == 0) return false;
    spared_until_ = std::min(now + std::clamp(open_for / 4, kLingerStep, 5 * kLingerStep),
                             due_since_ + longest);
    return true;
  }
  // The batch is due. A vfork child that guesses after the boundary has to wait for the server.
  bool puts_off(Time now, bool has_vfork_children) {
    if (put_off_since_ == 0) put_off_since_ = now;
    put_off_until_ = put_off_since_ + kLongestPutOff;
    return policies_.has(Policy::spare_spawns) && has_vfork_children && now < put_off_until_;
  }
  void note_cut(Time now, const Cut& cut) {
    const bool spawns_fast =
        cut.processes_born >= static_cast<uint64_t>(now - last_cut_) / kSpawnGap;
    if (!spawns_fast || failed_at_ > last_cut_ || cut.is_short_of_room) stride_since_ = now;
    dearest_checkpoint_ = std::max(cut.dearest_checkpoint, dearest_checkpoint_ / 2);
    dearest_fork_ = 0;
    last_cut_ = now;
    note_empty();
  }
  // Guesses that have been failing are checked soon.
  void note_failure(Time now) { failed_at_ = now; }

 private:
  static constexpr Time kUrgentGap = 300 * kMicrosecond, kLongestPutOff = 5 * kMillisecond;
  static constexpr Time kLongestGap = 150 * kMillisecond, kSpawnGap = 10 * kMillisecond;
  static constexpr Time kLongestGapForFork = 1900 * kMillisecond;  // see longest_service()
  static constexpr Time kLongestGapUnawaited = 4 * kSecond;        // see spares()
  static constexpr Time kLongestLinger = kSecond, kLingerStep = 10 * kMillisecond;

  static constexpr Time kCalmAfterFailure = 5 * kSecond;
  static constexpr Time kCheckpointTimePerMiB = 100 * kMicrosecond;

  // Boundaries are as far apart as is small beside the round trip, or beside the time for which the
  // job has been spawning without a break; and further if that keeps a large process from spending
  // more than a twentieth of its time on checkpoints.
  Time lazy_gap(Time round_trip) const {
    const Time for_link = std::clamp(round_trip / 3, 5 * kMillisecond, 20 * kMillisecond);
    const Time for_stride = policies_.has(Policy::stride) ? (last_cut_ - stride_since_) / 4 : 0;
    const Time mebibytes = policies_.has(Policy::large_gap) ? dearest_checkpoint_ / kMiB : 0;
    const Time for_large = 20 * kCheckpointTimePerMiB * mebibytes;
    // A simulator that copies a gigabyte after each fork would do little else within 150 ms.
    const Time for_copying = policies_.has(Policy::large_gap) ? 6 * dearest_fork_ : 0;
    return std::max({for_link, std::min(std::max(for_stride, for_large), kLongestGap),
                     std::min(for_copying, kLongestGapForFork)});
  }

  bool lingers(Time now, const OpenBatch& batch) const {
    if (!policies_.has(Policy::linger) || now >= due_since_ + kLongestLinger) return false;
    return batch.is_rewritten_behind_another ||
           (batch.may_shrink && now >= failed_at_ + kCalmAfterFailure);
  }

  const Policies policies_;
  Time last_cut_ = 0;
  Time stride_since_ = 0;  // the last lull in spawning, failure or want of room
  Time failed_at_ = 0;
  Time due_since_ = 0;      // 0 if nothing awaits a boundary
  Time put_off_since_ = 0;  // see puts_off()
  Time put_off_until_ = 0;
  Time lingers_until_ = 0;
  Time spared_until_ = 0;
  uint64_t dearest_checkpoint_ = 0;
  Time dearest_fork_ = 0;
};

}  // namespace ahead::run

// Passes a batch's guesses by their directories' stamps: see wire/protocol/folder_stamps.h.
#pragma once

#include "server/sequencer/backdating.h"
#include "server/sequencer/stamps/stamped_reads.h"
#include "server/sequencer/state/folder_sums.h"

namespace ahead::server {

// How much of a stamp is true, for a user who reaches its directory.
enum class StampHolds : uint8_t { not_at_all, for_names, wholly };
StampHolds how_far_holds(StateCache& state, const Identity& user, StreamId stream,
                         const FolderStamp& stamp);

// Adds the rows of the guesses whose stamps have moved, so that they can be prefetched. False if
// there are no further ones.
bool want_rows_behind_moved_stamps(StateCache& state, const Identity& user, const Batch& batch,
                                   Wants& wants);

// Follows one batch through its steps.
class StampCheck {
 public:
  struct Parts {
    StateCache& state;
    StampedReads& reads;
    FolderCounter& counter;
    BatchStamper& stamper;
    DateCheck& date_check;
    Backdating& backdating;
    Reservations& reservations;
  };

  StampCheck(const Parts& parts, const Caller& caller, const Batch& batch);
  StampCheck(const StampCheck&) = delete;
  ~StampCheck();

  // If so, the guess is right, and has been noted as a read and checked against the batch's date.
  bool passes(uint32_t step, const Guess& guess, Reach& reach);
  // The same for a guess of a StepDigest, unless it takes the guess itself to tell.
  bool passes(uint32_t step, FactKey fact, Reach& reach) {
    return passes(step, fact, nullptr, reach);
  }
  // Before the batch changes the inode. No later guess passes by a stamp that this moves.
  void note_change(const InodeRow& row, bool changes_its_names);
  void note_change(Ino folder, std::string_view name) {
    parts_.reservations.bring_out(folder, name);
  }
  uint32_t passed() const { return passed_; }

  // For a batch that has passed and asks for a hold: `others` are the facts that no stamp has
  // passed. Returns for how long all are held.
  Time hold(std::vector<FactKey> others, Time wanted);

 private:
  struct Folder {
    std::optional<StampHolds> holds;  // once its first guess has come
    bool has_been_searched = false;
    bool may_have_late_names = false;
    uint32_t guesses = 0;
    bool is_void = false;  // the batch has changed something there
    std::vector<FactKey> reads;
  };

  StampHolds judge(const FolderStamp& stamp, Reach& reach);
  bool passes(uint32_t step, FactKey fact, const Guess* guess, Reach& reach);
  void void_stamp_of(Ino folder);

  const Parts parts_;
  const Identity& user_;
  const StreamId stream_;
  const FolderStamps* const stamps_;
  std::vector<Folder> folders_;
  absl::flat_hash_map<Ino, size_t> places_;
  Ino last_changed_{};
  uint32_t passed_ = 0;
  std::vector<std::pair<Ino, Ino>>
      moved_;  // files whose names it has changed, with their directories
  Time held_for_ = 0;
};

}  // namespace ahead::server

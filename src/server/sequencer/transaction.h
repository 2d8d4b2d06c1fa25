#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "fs/rules.h"
#include "server/sequencer/backdating.h"
#include "server/sequencer/change.h"
#include "server/sequencer/content_job.h"
#include "server/sequencer/lock_turns.h"
#include "server/sequencer/long_writes.h"
#include "server/sequencer/lost_mappings.h"
#include "server/sequencer/quotas.h"
#include "server/sequencer/sessions.h"
#include "server/sequencer/spanning/read_locks.h"
#include "server/sequencer/spanning/territory.h"
#include "server/sequencer/stamps/stamp_check.h"
#include "server/sequencer/timestamps.h"
#include "server/sequencer/volume_orders.h"

namespace ahead::server {

// Goes through one batch in order, checking each guess and making each mutation tentatively.
class Transaction final : private View {
 public:
  // With `disk_full`, mutations that need more room are refused. With `has_spent_reserve` too, so
  // are those that cut a block in two.
  Transaction(StateCache& state, BatchStamper& stamper, DateCheck& date_check, StampCheck& stamps,
              LongWrites& long_writes, LockTurns& lock_turns, LostMappings& lost_mappings,
              WallTurns& wall_turns, const Caller& caller, const Batch& batch, bool disk_full,
              bool has_spent_reserve, const std::function<Space()>& disk_space);

  // False if the batch is malformed. The caller then keeps or undoes the state cache's changes.
  // Guesses about other volumes are passed over if they have been checked there. If not, it stops
  // at the first.
  bool run(Territory& territory, bool foreign_are_checked);
  uint32_t foreign_guesses() const { return foreign_guesses_; }
  // For reservations, once there is no conflict. These two leave out what stamps have passed.
  std::vector<Guess> guesses_checked() const;
  std::vector<FactKey> facts_relied_on(std::span<const Guess> guesses) const;
  std::vector<FactKey> facts_changed() const;
  std::vector<Ino> folders_passed_through() const;
  // Once there is no conflict: the changes to the files' contents, for a ContentJob.
  const Drafts& drafts() const { return drafts_; }
  Drafts take_drafts() { return std::move(drafts_); }
  // Takes the results of a job that has run. That adds a conflict if it has filled too many holes.
  void finish(ContentJob& job);

  std::vector<Conflict>& conflicts() { return conflicts_; }
  uint32_t guesses() const { return guesses_; }
  uint32_t mutations() const { return mutations_; }
  uint32_t last_mutation() const { return last_mutation_; }  // its index among the steps
  // Whether the stream now holds a lock on each file that the batch locked or unlocked.
  const absl::btree_map<Ino, bool>& locked() const { return locked_; }
  const std::vector<uint64_t>& append_ends() const { return append_ends_; }

  // Once its changes have been kept or undone: see Verdict::room.
  std::optional<uint64_t> room() { return mutations_ > 0 ? meter_.room() : std::nullopt; }

  // After finish(): tells what the batch did. The verdict gets its inodes.
  Change describe(Judgement& judgement);
  // The file and the stream of the lock that refused one of the batch's, if any did.
  const std::optional<std::pair<Ino, StreamId>>& obstacle() const { return obstacle_; }
  const LeasedChanges& leased_changes() const { return leased_changes_; }
  // Once its changes have been kept or undone: lets later batches and fetches use by number what
  // this one has named.
  void grant_handles(Handles& handles);

 private:
  struct Touched {
    Version content_version = 0;  // before the batch
    Version access_version = 0;
    bool only_its_names = true;
    bool content = false;
    bool is_new = false;
  };

  int get(Ino ino, Aspect relied_on, Inode& inode) override;
  int find(Ino folder, std::string_view name, Ino& found) override;
  int parent_of(Ino folder, Ino& parent) override;

  // Null if it is missing or out of reach.
  const InodeRow* reach(Ino ino);
  void give_up(uint32_t step);
  bool holds(const Guess& guess);
  bool holds_space(const Guess& guess);
  int make(const Mutation& proposed);
  bool takes_room(const Mutation& mutation);
  int check_new_ino(Ino ino);
  int check_original(const Mutation& mutation);
  void inherit(InodeRow& created, AccessLists lists);
  void copy(const InodeRow& original, Ino ino);
  bool was_kept(const Mutation& request) const;
  int lock(const Mutation& mutation);
  int take_over_locks(const Mutation& mutation, std::vector<Lock>& locks);
  void touch(const Touch& touch, const Mutation& mutation);
  void expect_holes(const Mutation& change, const Inode& before, Inode& file);
  void add_home(Ino ino, Ino folder);
  void set_name(Ino folder, std::string_view name, Ino ino);

  StateCache& state_;
  BatchStamper& stamper_;
  DateCheck& date_check_;
  StampCheck& stamps_;
  LongWrites& long_writes_;
  LockTurns& lock_turns_;
  LostMappings& lost_mappings_;
  WallTurns& wall_turns_;
  const Caller& caller_;
  const Identity& user_;
  const bool is_server_;
  const SessionId session_;
  const Batch& batch_;
  const bool disk_full_, has_spent_reserve_;
  const std::function<Space()>& disk_space_;
  std::optional<SpaceFigure> space_;  // once it has been guessed
  Reach reach_;
  UsageMeter meter_{state_, user_, batch_.has_returned};
  const InodeRow* searched_ = nullptr;  // for the last name, if nothing has changed since

  std::vector<Conflict> conflicts_;
  std::vector<uint32_t> checked_;  // the guesses that no stamp has passed, if they may be reserved
  uint32_t foreign_guesses_ = 0;
  uint32_t guesses_ = 0;
  uint32_t mutations_ = 0;
  uint32_t last_mutation_ = 0;
  absl::btree_map<Ino, Touched> touched_;
  std::vector<uint64_t> append_ends_;
  Drafts drafts_;
  absl::btree_map<std::pair<Ino, std::string_view>, NameRow> names_;
  absl::btree_map<Ino, bool> locked_;
  std::optional<std::pair<Ino, bool>> given_back_;  // a kept lock, and whether it was exclusive
  size_t newly_locked_ = 0;
  std::vector<Ino> changed_walls_;  // folders whose mode, owner or place has changed
  LeasedChanges leased_changes_;
  std::optional<std::pair<Ino, StreamId>> obstacle_;
};

// Starts a removed inode's grace period afresh.
void begin_grace(StateCache& state, InodeRow& row);

}  // namespace ahead::server

// Keeps the usage rows, and refuses a mutation that would exceed a quota.
//
// There is a row for the volume and one for each owner. They change in the same entry as the inodes
// that they count, so no failover can put them out of step. The volume's row comes into being with
// version 7, and from then on every batch adds its differences. A volume that held files before
// that is counted once, on a reader's thread, and the result is added in the same way.
//
// The mount lets a write return before it is saved, if it knows of no limit nearby. Only `close`
// could report a refusal then, and a shell ignores that. So such writes may overdraw a quota.
#pragma once

#include "fs/content/draft.h"
#include "server/sequencer/state/state_cache.h"
#include "wire/protocol/space.h"

namespace ahead::server {

// For each quota. A client that hears of the limit lets no further write return unsaved, so this is
// what sixteen mounts can have on their way.
inline constexpr uint64_t kMaxOverdraftBytes = kGiB;

// Makes the volume's row, once the cluster's version allows it.
void begin_counting_usage(StateCache& state);
// These return 0 or an errno. The caller has checked that the user is root.
int set_quota(StateCache& state, const SetQuota& order);
int correct_usage(StateCache& state, const CorrectUsage& order);
// No live inode refers to so much content any more.
void note_released(StateCache& state, uint64_t bytes);

// Follows one batch. Its changes to the rows are tentative, like the batch's own.
class UsageMeter {
 public:
  // `has_returned` is the batch's.
  UsageMeter(StateCache& state, const Identity& user, bool has_returned)
      : state_(state), user_(user), has_returned_(has_returned) {}

  // A mutation has changed the inode. A new one was all zeros before.
  void note(const Inode& before, const Inode& after);
  // Call it before the row of extended attributes is replaced.
  void note_xattrs(const Inode& inode, size_t new_bytes);
  // Whether some mutation took more room than there was. The batch must then fail.
  bool is_exceeded() const { return excess_ > 0; }

  // What statfs would show this batch's user now.
  SpaceFigure figure(const Space& disk);
  // Whether a mutation may have changed that for any user.
  bool has_changed_figure() const { return has_changed_figure_; }
  // For a change of a file whose holes settle_holes() will count. What it frees or takes is not
  // known until then, so the figure must be the same for all that it could.
  void note_sparse_change(const Mutation& change, const Inode& before);

  // Whether a write has filled a hole is known only once the batch's content has been worked out.
  // So each write is noted, after note(), and the second of these then takes the true counts. If
  // that is more than there is room for, it returns the step of the first write that does not fit.
  void note_write(uint32_t step, const Mutation& write, const Inode& before, const Inode& after);
  std::optional<uint32_t> settle_holes(const std::map<Ino, HoleCount>& counts);

  // Once the batch has been kept or undone: what the owner of the last file that it changed may
  // still add, if there is any limit.
  std::optional<uint64_t> room();

 private:
  struct NotedWrite {
    uint32_t step = 0;
    Ino file{};
    uint64_t first_block = 0, end_block = 0;
    uint64_t blocks_before = 0;  // of the file
    uint64_t cost = 0;
  };

  bool is_counting();
  std::optional<uint64_t> room_of(uint32_t uid);
  int64_t xattr_bytes(const Inode& inode);
  bool is_held_to_quota_of(uint32_t uid) const;
  // Without `is_charged`, the bytes will not be added to any row.
  void require_room(uint32_t uid, int64_t bytes, bool is_charged = true);
  bool overdraw(uint32_t uid, uint64_t bytes, bool is_charged);
  void add(uint32_t uid, int64_t bytes, int64_t files);

  StateCache& state_;
  const Identity& user_;
  const bool has_returned_;
  // Finding a row costs as much as the rest of this, and most batches have one owner.
  std::optional<const UsageRow*> volume_, each_user_;
  UsageRow* changed_volume_ = nullptr;
  UsageRow* changed_owner_ = nullptr;
  uint32_t changed_uid_ = 0;
  uint32_t last_uid_ = user_.uid;
  bool has_changed_figure_ = false;
  uint64_t doubt_ = 0;   // bytes by which the rows may be wrong, either way
  uint64_t excess_ = 0;  // bytes
  std::vector<NotedWrite> writes_;
};

}  // namespace ahead::server

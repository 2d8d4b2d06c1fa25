// The rows that tie volumes together: the table in the root volume, the marks on folders that have
// a volume below them, and a volume's copies of those folders. See docs/internals/volumes.md.
#pragma once

#include <deque>

#include "fs/rules.h"
#include "server/sequencer/state/state_cache.h"

namespace ahead::server {

// The caller has made sure that the order comes from a server. It sets no id in the Reply.
Reply manage_volumes(StateCache& state, const ManageVolumes& request, Time now,
                     bool may_take_numbers);

// Makes that table the root volume's row, if it is newer. It is when a single server has started on
// an old disk and has just heard from another group. A command that read the old row would look for
// a volume where it used to be, and one that wrote would make the old row the newest table.
void catch_up_with(StateCache& state, const VolumeTable& heard, Time now);

// For the first entry of a log that begins with a store, which may lack the end of the log before.
class NumberLeases;
void begin_founding(StateCache& state, NumberLeases& leases, bool holds_revocations);

// A volume has one WallChange at a time, and anybody who may set an extended attribute of a pinned
// folder can propose one and never make it. So users take turns, first root and then those who own
// their folders, and a change that keeps another waiting must be made soon. This is in memory only:
// those who wait keep asking.
class WallTurns {
 public:
  void tick(Time now) { now_ = now; }

  // The volumes below ignore numbers that they have had. A single server's epoch is the time of
  // day, so starting from that keeps them rising even if its disk has gone back.
  void number_from(uint64_t epoch) { least_number_ = epoch; }
  uint64_t number_after(uint64_t number) const { return std::max(number + 1, least_number_); }

  // Puts the user in line, unless he is. Returns whether he is at its head.
  bool ask(uint32_t uid, bool owns);
  void leave(uint32_t uid);
  // For one who waits, about a change that has been allowed.
  bool has_had_its_time(uint64_t number);

 private:
  struct Waiter {
    uint32_t uid = 0;
    bool owns = false;
    Time asked = 0;
  };

  Time now_ = 0;
  uint64_t least_number_ = 0;
  std::deque<Waiter> line_;
  uint64_t awaited_ = 0;  // its number
  Time awaited_since_ = 0;
};

// For a PinFolders that a WallChange was in the way of. No other begins while it is being retried.
void await_turn_to_pin(StateCache& state, WallTurns& turns);

// For a mutation that plan() has allowed. Nothing if it is to be made as usual, and otherwise its
// outcome. The volumes below a pinned folder have copies of its place, mode and owner, which must
// stay true: so it cannot be renamed, and the rest changes only as WallChange describes.
std::optional<int> guard_pinned_folders(StateCache& state, WallTurns& turns, uint32_t uid,
                                        const Plan& plan, const Mutation& mutation);

}  // namespace ahead::server

// Takes, names and deletes a volume's snapshots, by order and on their schedules. What a snapshot
// holds is in server/store/history.h.
//
// Taking one has two steps. The first writes its row, and fixes the moment. The sequencer reads a
// snapshot's files from the store, which shows that moment only once it has applied the entry. So
// only then does the second step give it its name in `.snapshot`. A successor finishes what a
// failover has left half done.
#pragma once

#include <functional>

#include "server/sequencer/change.h"
#include "server/sequencer/state/state_cache.h"
#include "wire/protocol/cuts.h"

namespace ahead::server {

class Snapshots {
 public:
  // `on_change` hears of each folder whose names have changed, once that is in the open entry.
  Snapshots(StateCache& state, Ino root, std::function<void(const Change&)> on_change);

  void set_time_of_day(Time now) { now_ = now; }

  // The volume has been closed for so long: see volumes/sleep.h. That counts as time that has run.
  void count_sleep(Time slept) { slept_ = slept; }
  bool has_locked() const;

  // These return 0 or an errno. The caller has checked that the user is root.
  int create(const CreateSnapshot& order, const std::string& schedule = {});
  int remove(const DeleteSnapshot& order);
  int lock(const LockSnapshot& order);
  int set_schedule(const ScheduleSnapshots& order);
  int take_at_cut(const SnapshotsAtCut& order);

  // The time of day, if a scheduled snapshot is due and waits for a cut. Otherwise 0.
  Time awaits_cut();

  // Names those that the store now has.
  void publish();
  // Takes those that are due, and deletes those that are no longer wanted. If the share has other
  // volumes, one that is due is first left to a cut, so that theirs are of the same moment.
  void tick(Time elapsed, bool has_other_volumes);

 private:
  struct Known {
    SnapshotRow row;
    Position written = 0;
  };

  std::optional<SnapshotSlot> free_slot();
  void leave_mark(SnapshotRow& row);
  int make_folder();
  void set_name(Ino folder, const std::string& name, Ino ino);
  void take_due(Time now, uint64_t token);
  void count_down(Time elapsed);
  void delete_unwanted();
  SnapshotPlanRow& change_plan();

  StateCache& state_;
  const Ino root_;
  const std::function<void(const Change&)> on_change_;
  std::vector<Known> all_;  // oldest first
  bool has_unpublished_ = true;
  Time now_ = 0, slept_ = 0;
  bool leaves_to_cuts_ = false;
  Time awaited_cut_ = 0;  // for this long
  Time unlogged_ = 0;     // by how much the log's `time_left`s are behind
};

}  // namespace ahead::server

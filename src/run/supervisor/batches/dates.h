// The supervisor's part in keeping looks at local disk in order, which run/state/looks.h explains:
// it gives batches their dates, and decides what becomes of a batch that is late.
#pragma once

#include <unordered_map>

#include "run/supervisor/batches/blame.h"
#include "run/supervisor/batches/look_repeater.h"

namespace ahead::run {

// See Batch::known_versions.
std::vector<KnownVersion> known_versions(const std::vector<JournalStep>& steps);

inline bool is_late(const Verdict& verdict) {
  return !verdict.conflicts.empty() && verdict.conflicts.front().is_about_date();
}

// For the main thread, without the job's lock.
class Dates {
 public:
  // What lets a late batch, and those behind it, be sent again.
  struct Remedy {
    Date date;                            // they may all have this one
    Position dated_through = UINT64_MAX;  // their steps beyond this need none
    Blame blame;                          // but this must be rolled back first
    bool goes_unguarded = false;  // without Batch::alive_at: its makers hold up their own ends
  };

  // `clock` is the sequencer's. Servers of release 0.1 tell none, and cannot backdate.
  static void start(std::optional<Date> clock);
  static void observe(Date clock);
  // Steps beyond this position have been followed by no look, and never will be.
  static Position last_to_need_date();

  // `steps` are those of the oldest batch, as they were sent.
  Remedy find_remedy(const Verdict& verdict, const std::vector<JournalStep>& steps,
                     bool was_long_upload, Time round_trip);
  void note_pass() { times_late_.clear(), too_early_ = {}; }
  // Goes back to dating batches, if it is time to try again.
  void cool(Time now, bool is_behind);

  // A long upload is a try that took this long, with this many bytes on their way.
  static constexpr Time kLongTry = 500 * kMillisecond;
  static constexpr uint64_t kBacklogBytes = 128 * kKiB;
  // Until that backlog has gone, no date and no time of a change will be true on arrival.
  void note_narrow_link(Time now, Time round_trip) REQUIRES_JOB_LOCK;
  bool is_link_narrow() const { return is_link_narrow_; }

 private:
  static bool may_go_without(Position first_late, Remedy& remedy);
  std::vector<JournalStep> find_hopeless(const Verdict& verdict,
                                         const std::vector<JournalStep>& steps, Time now,
                                         bool is_link_narrow);
  bool has_been_too_early_for_long(const Verdict& verdict, Time now);
  void stop_dating(Time now, Time round_trip) REQUIRES_JOB_LOCK;

  // Since the last pass. Each process has its own tries, or one that is watched would use up those
  // of its siblings.
  std::unordered_map<const Process*, int> times_late_;
  // For how long one sequencer has kept saying that our dates are too early.
  struct {
    Date clock;
    Time last = 0, total = 0;
  } too_early_;
  int long_late_tries_ = 0;  // since the job last had no backlog
  bool is_link_narrow_ = false;
  int pauses_ = 0;
  Time paused_until_ = 0;
};

}  // namespace ahead::run

// SQLite takes and releases four fcntl locks for each query, and `svn status` makes hundreds of
// those. So once a file's locks keep coming and going, the mount takes one lock on the whole file,
// *keeps* it, and grants its programs' locks itself.
//
// It may do so for a short term, and only under a read lease on the file, which shows that the
// cache is up to date and the user has not been shut out. It then renews the kept lock, or gives it
// back: one batch exchanges it for the locks that programs hold just then. A colleague who asks
// meanwhile waits for that, and the servers refuse the renewal: see server/sequencer/lock_turns.h.
#pragma once

#include "wire/protocol/locks.h"
#include "wire/protocol/steps.h"

namespace ahead::client::mount {

// For one file. It does no I/O, and its times are those of boot_time().
class KeptLock {
 public:
  // Well within the shortest `lock_lease`, after which the servers may fence a silent keeper.
  static constexpr Time kTerm = 400 * kMillisecond;

  bool is_held() const { return is_exclusive_.has_value(); }
  // Whether a kept lock could stand for this request.
  bool suits(const Mutation& request) const;
  // Whether it does, at that moment.
  bool covers(const Mutation& request, Time now) const;
  Time term_end() const { return term_end_; }

  // The file's last lock on this client has been released.
  void note_release(Time now) { last_release_ = now; }
  bool is_worth_taking(const Mutation& request, Time now) const;

  // The request that takes or renews it, so that it covers `wanted`.
  Mutation renewal(const Mutation& wanted) const;
  void note_renewed(const Mutation& renewal, Time asked_at);
  void note_refused(Time now);
  StepWriter giving_back(Ino file) const;
  // It has been given back or lost.
  void end();

  // These two are for a request that it covers. The second is false if there is a conflict.
  std::optional<Lock> conflict_with(const Mutation& request) const;
  bool grant(const Mutation& request);

 private:
  std::optional<bool> is_exclusive_;
  Time term_end_ = 0;
  std::vector<Lock> granted_;
  Time last_release_ = 0, rests_until_ = 0;
};

}  // namespace ahead::client::mount

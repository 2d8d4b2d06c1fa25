// Which of an open file's writes have been lost, and who has yet to be told.
#pragma once

#include <map>
#include <set>

#include "client/fuse/writeback/write.h"

namespace ahead::client::mount {

// The processes behind a lock that is being released, and behind the file's other locks.
struct Releaser {
  // Whether that writer is nearer kin to another holder, who is then the one to hear of its losses.
  bool leaves_to_others(const Lineage& writer) const;

  std::set<pid_t> own, others;
};

// Not safe for several threads.
class WriteLosses {
 public:
  // Counts one. With an `error` of 0 the last one stays, as for a batch that was only skipped.
  // `is_fenced` says that its writer had lost a lock on some other file.
  void count(int error, bool is_fenced = false);
  void note_loser(HandleId handle) { losers_.insert(handle); }
  // False if that was known.
  bool note_superseded(HandleId handle) { return superseded_.insert(handle).second; }
  void note_lost_under(StreamId locks, const std::set<Lineage>& writers);
  // A file that has been set aside, with only that handle's writes.
  void note_copy(HandleId handle, std::string path) { copies_.emplace(handle, std::move(path)); }

  // A descriptor that only writes cannot have built on the writes of a fenced holder of some other
  // file's lock, so for it those count only if they were its own.
  uint64_t so_far(bool only_writes = false) const { return count_ - (only_writes ? fenced_ : 0); }
  int error() const { return error_; }
  bool has_lost_writes_of(HandleId handle) const;
  // Its writer was killed, and its writes have made way for somebody's later change.
  bool was_superseded(HandleId handle) const { return superseded_.contains(handle); }
  // `earlier` is from so_far().
  Status report_since(uint64_t earlier, HandleId handle, bool only_writes) const;
  bool has_any_under(StreamId locks) const { return lost_under_.contains(locks); }
  // Once for each loss of writes that were made under that stream's locks. Success if all are for
  // other holders to hear of.
  Status report_under(StreamId locks, const Releaser& asker);
  // An fsync of that handle has failed, so its program knows, and needs no copy of what was lost.
  void remove_copies(HandleId handle);

 private:
  uint64_t count_ = 0, fenced_ = 0;
  int error_ = EIO;
  std::set<HandleId> losers_;      // whose writes were in a lost batch
  std::set<HandleId> superseded_;  // whose abandoned writes have been dropped
  std::multimap<HandleId, std::string> copies_;
  std::map<StreamId, std::set<Lineage>> lost_under_;
};

}  // namespace ahead::client::mount

// The locks that the job's processes hold on the share, so that one that meets another's need not
// be refused by the server and rolled back. The server still decides every lock that is not in the
// way of one of these, so it is always safe to forget some.
#pragma once

#include "fs/lock_rules.h"
#include "run/state/containers.h"
#include "run/state/lock.h"
#include "run/state/writer_stamp.h"

namespace ahead::run {

struct Change;

class OwnLocks {
 public:
  struct Held {
    Link<Held> link;
    Ino ino{};
    uint64_t owner = 0;
    LockClaim claim;
    bool is_whole = false;  // it is just as the server has it, which joins those that touch
    WriterStamp stamp;
  };

  Held* in_way_of(const Mutation& lock) const;
  // What F_GETLK reports, which is the lowest of its owner's. Null unless that is known for sure.
  Held* lowest_in_way_of(const Mutation& lock);
  // Whoever gets a lock, or finds it free, comes after the siblings that have freed it.
  WriterStamp& unlocks_of(Ino ino) {
    return unlocks_[static_cast<uint64_t>(ino) % std::size(unlocks_)];
  }
  void apply(Change& lock) REQUIRES_JOB_LOCK;
  // One of its locks or unlocks has been undone.
  void forget_owner(uint64_t owner) REQUIRES_JOB_LOCK;
  // Errs towards true.
  bool has_undone_any_of(uint64_t owner) REQUIRES_JOB_LOCK { return has_forgotten(owner); }
  // It has asked for one on the mount, through a descriptor from outside.
  void note_untracked() REQUIRES_JOB_LOCK { is_unsure_ = true; }
  // Needs no lock, and errs towards true.
  bool may_hold_any() const { return count_ > 0 || is_unsure_; }

  EventCount freed;
  std::atomic<Time> held_until;  // as far as the servers have said, by CLOCK_BOOTTIME

 private:
  void drop(Held& held) REQUIRES_JOB_LOCK;
  bool& has_forgotten(uint64_t owner) { return forgotten_[owner % std::size(forgotten_)]; }

  List<Held> all_;
  std::atomic<uint32_t> count_;
  std::atomic<bool> is_unsure_;  // it may have locks that are not here
  WriterStamp unlocks_[251];     // files share these
  bool forgotten_[1021];         // by owner: it may have locks that are not here
};

}  // namespace ahead::run

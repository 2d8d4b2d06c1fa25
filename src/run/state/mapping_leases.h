// Stores to a shared mapping can be neither trapped nor undone. But while nobody else on the
// machine could share its pages, a process may have a *lease* on a file of the share. It then maps
// pages of the job's own memory instead of the file. A shadow copy holds what the file has, and
// whatever differs from that is turned into ordinary writes. That is how SQLite's WAL index runs
// ahead.
//
// Whoever wants the file meanwhile *breaks* the lease, and waits until its holder has mapped the
// file for real (run/runtime/mm/leases.h). The mount and other jobs learn of leases from advisory
// locks (fs/advisory_locks.h).
//
// The pages outlive their holder, and the supervisor can read them. So a holder that is killed
// loses no store, and one that is stopped keeps nobody waiting (run/supervisor/mapping_leases.h).
//
// Invariants:
//  - The leases of a file that are in force all have one holder.
//  - A lease lasts until its release, and so every write made under it, has been released.
//  - By then no running process maps its pages, so that they can be used again.
#pragma once

#include "run/state/description.h"

namespace ahead::run {

struct MappingLease {
  bool is_held() const { return description->holders > 0 && !is_revoked; }
  char* shadow() const { return pages + length; }

  // The first page from `start` on that differs from its shadow, or `length`. Needs no lock.
  size_t next_dirty_page(size_t start) const;
  // Turns the stores to that page into a write, as the kernel's write-back would. Other threads may
  // go on storing.
  void write_page(size_t start) REQUIRES_JOB_LOCK;
  // The same for all pages, once nothing can store to them any more.
  void write_last_stores() REQUIRES_JOB_LOCK;

  Link<MappingLease> link;
  Description* description = nullptr;  // so that acquiring and releasing it can be undone
  Process* holder = nullptr;
  Inode file;  // as it was at the start, in case the cache should lose it
  uint64_t offset = 0;
  size_t length = 0;  // in whole pages
  char* pages = nullptr;
  Time acquired = read_clock();
  Time time_comparing = 0;  // the pages with their shadow
  // False until the pages have been filled, and from a rollback until they have been put back.
  std::atomic<bool> has_content = false;
  std::atomic<bool> is_breaking = false;
  std::atomic<bool> was_written = false;  // since the supervisor last looked
  // Its holder is stopped, and all that it stored is saved. It breaks the lease as it continues.
  bool is_revoked = false;
};

// A read-only shared mapping is a private copy until somebody is about to write its file. The
// writer waits until every other process that holds this has mapped the file for real.
struct SharedCopy {
  Entry<SharedCopy> entry;
  Description* description = nullptr;
  Ino ino{};
  std::atomic<bool> is_breaking = false;
};

class MappingLeases {
 public:
  bool any() const { return count_ > 0 || has_breaking_copies; }
  bool might_have_copy_of(Ino ino) const {
    return copies_.might_have(key_of(ino, Aspect::content));
  }
  SharedCopy& add_copy(Process& holder, Ino ino) REQUIRES_JOB_LOCK;
  // Asks the processes but `writer` that have a copy of the file to replace it. False if none has.
  bool break_copies(Ino ino, const Process& writer) REQUIRES_JOB_LOCK;
  void end(SharedCopy& copy) REQUIRES_JOB_LOCK;
  const List<MappingLease>& all() const REQUIRES_JOB_LOCK { return all_; }

  // Null if somebody outside the job has the file, or there is no room.
  MappingLease* acquire(Process& holder, const Inode& file, uint64_t offset,
                        size_t length) REQUIRES_JOB_LOCK;
  // Before a process ends. Its locks are released then, and must cover these writes.
  void write_last_stores_of(const Process& holder) REQUIRES_JOB_LOCK;
  // The holder has gone back to a checkpoint, which has its own copy of the pages.
  void discard_stores_of(const Process& holder) REQUIRES_JOB_LOCK;
  bool is_wanted_outside(const MappingLease& lease) const;
  void revoke(MappingLease& lease) REQUIRES_JOB_LOCK;
  void end(MappingLease& lease) REQUIRES_JOB_LOCK;

  std::atomic<bool> has_breaking_copies;

 private:
  void unlock_if_free(Ino ino) REQUIRES_JOB_LOCK;

  List<MappingLease> all_;
  Table<SharedCopy> copies_;
  std::atomic<uint32_t> count_;
  uint64_t bytes_;
};

}  // namespace ahead::run

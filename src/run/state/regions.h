// Memory that the job's processes share, as an object of the job's own, like a pipe.
//
// Loads and stores are no system calls, so page protection stands in for the filter. A process may
// touch a *region* only as far as its Grant allows, and the fault of any other access asks for more
// (run/runtime/mm/access.h). One that stores under a guess must *own* the region, which means that
// nobody else has any access. So whoever comes next faults, and takes on the owner's dependencies
// just as the reader of a pipe does. There are two kinds of region, which differ in how stores are
// undone:
//
//   memory  Anonymous memory, a memfd, or a file in /dev/shm such as a POSIX semaphore. Its pages
//   are
//           the kernel's. The journal keeps the old bytes of each piece that an owner stores to.
//           Committed processes need no such care, and store side by side at full speed. If an
//           outsider could reach the pages, nobody ever owns them, and a store waits instead.
//   lease   A part of a file of the share that nobody else on the machine has. Its pages are a
//   cache
//           of the file in the job's memory. What differs from their shadow becomes an ordinary
//           write, and after a rollback they are read from the file again. That is how the writers
//           of an SQLite database share its index. Whoever else wants the file *breaks* the lease,
//           and its holders then map the file through the mount. The mount and other jobs learn of
//           leases from advisory locks (fs/advisory_locks.h).
//
// Invariants:
//  - A grant of `own` is the only grant of its region, and of any lease that overlaps it.
//  - A grant of `write` is of memory, and its process is committed whenever the program runs.
//  - A checkpoint has no grant, and its process has made no store since its last record.
//  - A region lasts until its last holder's release, and so all that was done to it, is released.
//
// All of it is guarded by the job's lock.
#pragma once

#include <optional>

#include "run/state/description.h"
#include "run/state/local_disk.h"

namespace ahead::run {

struct Region;

enum class Access : uint8_t { none, read, write, own };

struct Grant {
  Link<Grant> link;
  Process* process = nullptr;
  Access access{};
  Time since = 0;
  Time wanted_since = 0;    // by another process; 0 if it is not
  bool is_refused = false;  // its process cannot give it up just now
  bool is_filling = false;  // its process is bringing the pages of a lease up to date
};

// A thread in FUTEX_WAIT. The kernel's queue could not take back a wake-up, or give it again.
struct FutexWaiter {
  enum class State : uint8_t { waiting, woken, gone };

  Link<FutexWaiter> link;
  Region* region = nullptr;
  uint64_t offset = 0;
  uint32_t bits = 0;
  const Process* process = nullptr;
  pid_t tid = 0;
  State state{};
};

struct RegionStep : Record {
  static constexpr Kind kKind = Kind::region_step;

  enum class What : uint8_t {
    touch,  // only marks a stamp
    store,  // its process may store to this piece from now on
    wake,
    awake,  // the waiter returns
  };

  What what;
  Region* region;
  uint64_t offset;
  uint32_t length;
  char* old_bytes;
  FutexWaiter* waiter;

  void cancel() REQUIRES_JOB_LOCK;
  void confirm() REQUIRES_JOB_LOCK;
};

struct Region {
  enum class Privacy : uint8_t { unknown, job_only, exposed };

  bool is_lease() const { return file.ino != Ino::none; }
  bool covers(uint64_t start, size_t size) const {
    return start >= offset && start + size <= offset + length;
  }
  bool overlaps(uint64_t start, size_t size) const {
    return start < offset + length && offset < start + size;
  }

  Grant* grant_of(const Process& process) const REQUIRES_JOB_LOCK;
  Grant& grant(Process& process, Access access) REQUIRES_JOB_LOCK;
  // The process can no longer store. An owner's stores are journalled now.
  void lower(Grant& grant, Access access) REQUIRES_JOB_LOCK;
  // Asks each process but `asker` that has at least this access to give it up. False if none has.
  bool recall(const Process* asker, Access least) REQUIRES_JOB_LOCK;
  // The caller says what the step is, and marks a stamp with it.
  RegionStep& add_step(Process& actor, RegionStep::What what) REQUIRES_JOB_LOCK;

  Link<Region> link;
  Entry<Region> entry;
  Description* description = nullptr;  // held by each process that maps it
  uint64_t offset = 0;                 // in its file
  size_t length = 0;                   // in whole pages
  List<Grant> grants;
  WriterStamp futexes;
  uint32_t idle_transfers = 0;  // in a row, to processes that had made no call since their last

  // Of memory. The supervisor puts old bytes back through the description's `kernel_fd`.
  FileId id;  // empty if it is anonymous
  Privacy privacy{};
  Time next_probe = 0;          // while the privacy is unknown
  uint32_t kernel_waiters = 0;  // on its futexes, from before that was known
  bool is_draining = false;     // nobody may own it until a process has had it while committed
  WriterStamp stores;

  // Of a lease.
  char* shadow() const { return pages + length; }
  // The first page from `start` on that differs from its shadow, or `backed`. Needs no lock.
  size_t next_dirty_page(size_t start) const;
  // Turns the stores to that page into a write, as the kernel's write-back would. Other threads may
  // go on storing.
  void write_page(Process& owner, size_t start) REQUIRES_JOB_LOCK;

  // How much of it a file of this size has pages for. The kernel gives SIGBUS beyond those.
  size_t backed_by(uint64_t file_size) const {
    const uint64_t end = (file_size + kPage - 1) / kPage * kPage;
    return std::min<uint64_t>(reach, end - std::min(end, offset));
  }
  // Copies a write that has just been made to `before` into the pages, or marks them out of date.
  void show_write(const Mutation& write, const Inode& before) REQUIRES_JOB_LOCK;

  // LMDB and its like map many gigabytes, and use them from the start on. Such a mapping has a
  // lease of its first part, which is filled and compared only as far as somebody has reached.
  bool is_first_part = false;
  size_t reach = 0;
  size_t backed = 0;  // the pages beyond hold nothing, and are never opened
  Inode file;         // as it was at the start, in case the cache should lose it
  char* pages = nullptr;
  std::optional<Version> version;  // of the content that the shadow has, if that is known
  Position last_write = 0;
  Time acquired = read_clock();
  Time time_comparing = 0;  // the pages with their shadow
  // False until the pages have been filled, and once they may have stores that were rolled back.
  std::atomic<bool> has_content = false;
  std::atomic<bool> is_breaking = false;   // nobody gets a grant any more
  std::atomic<bool> was_writable = false;  // in any mapping, ever
  std::atomic<bool> was_written = false;   // since the supervisor last looked
  bool is_revoked = false;  // all its stores are saved, and outsiders may have the file
};

// A read-only shared mapping is a private copy until somebody is about to write its file. The
// writer waits until every other process that holds this has given the copy up.
struct SharedCopy {
  Entry<SharedCopy> entry;
  Description* description = nullptr;
  Ino ino{};
  std::atomic<bool> is_breaking = false;
};

class Regions {
 public:
  const List<Region>& all() const REQUIRES_JOB_LOCK { return all_; }
  bool is_full() const { return count_ >= kMaxRegions; }
  // These need no lock, and may say yes without cause.
  bool has_leases() const { return leased_bytes_ > 0; }
  bool might_have(Ino ino) const {
    return by_file_.might_have(key_for(ino)) || copies_.might_have(key_for(ino));
  }
  bool might_have(FileId id) const { return by_file_.might_have(id.key()); }

  void for_each_lease(Ino ino, auto visit) const REQUIRES_JOB_LOCK {
    by_file_.find(key_for(ino), [&](Region& one) REQUIRES_JOB_LOCK {
      return one.file.ino == ino && !one.is_revoked && (visit(one), false);
    });
  }
  Region* find(FileId id) const REQUIRES_JOB_LOCK;

  Region& add_memory(Process& holder, FileId id, uint64_t offset, size_t length) REQUIRES_JOB_LOCK;
  // Null if somebody outside the job has the file, or there is no room.
  Region* add_lease(Process& holder, const Inode& file, uint64_t offset,
                    size_t length) REQUIRES_JOB_LOCK;
  bool is_wanted_outside(const Region& lease) const;
  // Starts to break the leases of a file. True while a process other than `asker` has a grant.
  bool break_leases(Ino ino, const Process* asker) REQUIRES_JOB_LOCK;
  void revoke(Region& lease) REQUIRES_JOB_LOCK;
  // Tells those outside the job that it has no lease of the file, if it has none.
  void unlock_if_free(Ino ino) REQUIRES_JOB_LOCK;
  void end(Region& region) REQUIRES_JOB_LOCK;

  // As its address space ends. Its locks are released afterwards, and so cover its last stores.
  void leave(Process& process) REQUIRES_JOB_LOCK;
  // A rollback has killed it.
  void discard_grants_of(Process& process) REQUIRES_JOB_LOCK;
  void note_rollback() REQUIRES_JOB_LOCK;

  bool has_copy_of(Ino ino, const Process& asker) const REQUIRES_JOB_LOCK;
  SharedCopy& add_copy(Process& holder, Ino ino) REQUIRES_JOB_LOCK;
  // Asks the processes but `writer` that have a copy of the file to replace it. False if none has.
  bool break_copies(Ino ino, const Process& writer) REQUIRES_JOB_LOCK;
  void end(SharedCopy& copy) REQUIRES_JOB_LOCK;

  // Files in memory whose descriptors have left the job. It is a Bloom filter.
  bool& has_left(FileId id) { return has_left_[id.key() % std::size(has_left_)]; }

  EventCount& wakes_of(pid_t tid) { return wakes_[static_cast<size_t>(tid) % std::size(wakes_)]; }
  void remove(FutexWaiter& waiter) REQUIRES_JOB_LOCK;
  // Those who wait on a futex in this region, or in any, compare its word again.
  void restart_waiters(const Region* region) REQUIRES_JOB_LOCK;

  List<FutexWaiter> waiters;
  EventCount changes;                  // notified when a grant is lowered or refused
  std::atomic<bool> has_open_recalls;  // which the supervisor repeats
  Ino last_locked;  // by a process that may have been killed before it had noted its lock

 private:
  static Key key_for(Ino ino) { return key_of(ino, Aspect::content); }
  Region& add(Process& holder, uint64_t offset, size_t length) REQUIRES_JOB_LOCK;
  void drop_waiters_of(const Process& process) REQUIRES_JOB_LOCK;

  List<Region> all_;
  uint32_t count_;
  std::atomic<uint64_t> leased_bytes_;
  EventCount wakes_[61];
  bool has_left_[1021];
  Table<Region> by_file_;
  Table<SharedCopy> copies_;
};

// Sends the signal on which a process's runtime looks after its mappings, unless one is on its way.
void remind(Process& process) REQUIRES_JOB_LOCK;

// Whether somebody on this machine has the file open on the mount for reading and writing, or runs
// it.
bool is_mappable_on_mount(Ino ino);

}  // namespace ahead::run

// Memory that the job's processes share, as an object of the job's own, like a pipe.
//
// Loads and stores are no system calls, so page protection stands in for the filter. A process may
// touch a *region* only as far as its Grant allows, and the fault of any other access asks for more
// (run/runtime/mm/access.h). One that stores under a guess must *own* the region, which means that
// nobody else has any access. So whoever comes next faults, and takes on the owner's dependencies
// just as the reader of a pipe does.
//
// A mapped file of the share has grants and futexes in the same way, but keeps its stores in
// another: see run/state/claimed_files.h. What follows is about all other regions.
//
// A region is anonymous memory, a memfd, or a file in /dev/shm such as a POSIX semaphore. Its pages
// are the kernel's. The journal keeps the old bytes of each piece that an owner stores to.
// Committed processes need no such care, and store side by side at full speed. If an outsider could
// reach the pages, nobody ever owns them, and a store waits instead.
//
// Invariants:
//  - A grant of `own` is the only grant of its region.
//  - A grant of `write` means that its process is committed whenever the program runs.
//  - A checkpoint has no grant, and its process has made no store since its last record.
//  - A region lasts until its last holder's release, and so all that was done to it, is released.
//
// All of it is guarded by the job's lock.
#pragma once

#include "run/state/description.h"
#include "run/state/local_disk.h"

namespace ahead::run {

struct ClaimedFile;
struct Region;

enum class Access : uint8_t { none, read, write, own };

// What a process waits for until others have given up their grants.
inline constexpr char kRecallWait[] = "memory that another process has mapped";

struct Grant {
  Link<Grant> link;
  Process* process = nullptr;
  Access access{};
  Time since = 0;
  Time wanted_since = 0;    // by another process; 0 if it is not
  bool is_refused = false;  // its process cannot give it up just now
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

  bool covers(uint64_t start, size_t size) const {
    return start >= offset && start + size <= offset + length;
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
  ClaimedFile* file = nullptr;  // if these are the pages of a file of the share
  uint32_t idle_transfers = 0;  // in a row, to processes that had made no call since their last

  // The supervisor puts old bytes back through the description's `kernel_fd`.
  FileId id;  // empty if it is anonymous
  Privacy privacy{};
  Time next_probe = 0;          // while the privacy is unknown
  uint32_t kernel_waiters = 0;  // on its futexes, from before that was known
  bool is_draining = false;     // nobody may own it until a process has had it while committed
  WriterStamp stores;
};

class Regions {
 public:
  const List<Region>& all() const REQUIRES_JOB_LOCK { return all_; }
  // Claimed files have a limit of their own.
  bool is_full() const;
  // Needs no lock, and may say yes without cause.
  bool might_have(FileId id) const { return by_file_.might_have(id.key()); }

  Region* find(FileId id) const REQUIRES_JOB_LOCK;

  Region& add_memory(Process& holder, FileId id, uint64_t offset, size_t length) REQUIRES_JOB_LOCK;
  void end(Region& region) REQUIRES_JOB_LOCK;

  // As its address space ends. Its locks are released afterwards, and so cover its last stores.
  void leave(Process& process) REQUIRES_JOB_LOCK;
  // A rollback has killed it.
  void discard_grants_of(Process& process) REQUIRES_JOB_LOCK;
  void note_rollback() REQUIRES_JOB_LOCK;

  // Files in memory whose descriptors have left the job. It is a Bloom filter.
  bool& has_left(FileId id) { return has_left_[id.key() % std::size(has_left_)]; }

  EventCount& wakes_of(pid_t tid) { return wakes_[static_cast<size_t>(tid) % std::size(wakes_)]; }
  void remove(FutexWaiter& waiter) REQUIRES_JOB_LOCK;
  // Those who wait on a futex in this region, or in any, compare its word again.
  void restart_waiters(const Region* region) REQUIRES_JOB_LOCK;

  List<FutexWaiter> waiters;
  EventCount changes;                  // notified when a grant is lowered or refused
  std::atomic<bool> has_open_recalls;  // which the supervisor repeats

 private:
  Region& add(Process& holder, uint64_t offset, size_t length) REQUIRES_JOB_LOCK;
  void drop_waiters_of(const Process& process) REQUIRES_JOB_LOCK;

  List<Region> all_;
  uint32_t count_;
  EventCount wakes_[61];
  bool has_left_[1021];
  Table<Region> by_file_;
};

// Sends the signal on which a process's runtime looks after its mappings, unless one is on its way.
void remind(Process& process) REQUIRES_JOB_LOCK;

// Whether somebody on this machine has the file open on the mount for reading and writing, or runs
// it.
bool is_mappable_on_mount(Ino ino);

}  // namespace ahead::run

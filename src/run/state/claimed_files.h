// A file of the share that the job has mapped shared, with its pages in the job's own memory.
//
// The kernel's pages could be neither guessed nor undone. So while nobody else on the machine could
// tell, the job *claims* the file (fs/claims.h) and keeps the pages itself, in a *window* of its
// memfd. They are a Region, and page protection passes them between its processes
// (run/runtime/mm/claimed_mappings.h). journal/claimed-mappings.md has the reasons.
//
//  1. The pages are only a cache of the file as the job sees it. They are filled as they are
//     touched, and whoever gets access guesses their content version. So they need no undo: after a
//     rollback or a colleague's change they are dropped.
//  2. The first store to a page faults, and journals a write of the whole page, behind a checkpoint
//     and in one batch with that guess. So a page never overwrites bytes that the job has not seen,
//     and a full quota is an ordinary rollback.
//  3. Such a write is *open*: it gets its bytes only when its process, the owner, gives the region
//     up. That *seals* it. Until then its batch is not sent, and nobody reads or changes those
//     bytes. So msync, fsync, unlock, rename and exit have nothing to save.
//  4. Whoever else on the machine could tell has the claim recalled first, and waits for that.
//  5. A file whose claim has been recalled, or has been given up for any reason, is mapped through
//     the mount until the job has unmapped it.
//
// Invariants:
//  - Only an owner has open writes, and only under a sole claim.
//  - While any process has a grant, the filled pages are the job's view of the file at `version`,
//    with the open writes' stores.
//  - No process has a grant once the job has let go of its claim.
//
// All of it is guarded by the job's lock.
#pragma once

#include <optional>

#include "fs/claims.h"
#include "run/state/byte_runs.h"
#include "run/state/regions.h"

namespace ahead::run {

struct Change;

// How much of a file can be mapped so. Windows lie after the job's memory, in the same sparse
// memfd.
inline constexpr uint64_t kWindowBytes = uint64_t{1} << 44, kWindows = 1 << 18;
inline constexpr uint64_t kWindowsEnd = (kWindows + 1) * kWindowBytes;

// The mapped files of the share whose pages a job keeps itself, and how much of them it has
// touched.
inline constexpr uint32_t kMaxClaimedFiles = 4096;
inline constexpr uint64_t kMaxClaimedBytes = 2 * kGiB;
// A larger file is mapped for writing through the mount, unless the job has made or changed it.
inline constexpr uint64_t kLargestOthersFile = 32 * kMiB;

struct ClaimedFile {
  bool has_mappers() const { return region->description->holders > 0; }

  // Asks each process but `asker` that has at least this access to give it up. False if none has.
  bool recall(const Process* asker, Access least) REQUIRES_JOB_LOCK;

  // False if somebody else on the machine is in the way. The claim is then as it was.
  bool take(Claim wanted) REQUIRES_JOB_LOCK;
  // Rule 5. The supervisor lets go of the claim once no process has a grant.
  void move_to_mount() REQUIRES_JOB_LOCK;
  void let_go_down_to(Claim kept) REQUIRES_JOB_LOCK;
  // The job has a new daemon, or a new stream in the place of this one.
  void claim_again(uint64_t former_stream) REQUIRES_JOB_LOCK;

  // Needs `range` to be unfilled, and `bytes` to be its first, the rest being zeros. False if there
  // is no memory for them.
  bool fill(ByteRun range, std::string_view bytes) REQUIRES_JOB_LOCK;
  // Needs no process to have a grant.
  void drop_pages() REQUIRES_JOB_LOCK;
  // After the job has changed the file's bytes by a call. `inode` is the result.
  void follow(const Mutation& change, const Inode& inode) REQUIRES_JOB_LOCK;

  // `first` is the first of the records that write `range`.
  void add_open_write(Change& first, ByteRun range, const Inode& inode) REQUIRES_JOB_LOCK;
  // The owner can no longer store.
  void seal() REQUIRES_JOB_LOCK;
  // The same, since a rollback has killed it.
  void discard_open_writes() REQUIRES_JOB_LOCK;

  Link<ClaimedFile> link;
  Entry<ClaimedFile> entry;
  Ino ino{};
  Region* region = nullptr;
  uint64_t window = 0;  // its offset in the job's memfd
  Claim claim{};
  bool is_on_mount = false;
  bool keeps_job_on_mount = false;  // it counts as a mapper for Overlay::is_mapped()

  std::optional<Version> version;  // none if the pages must be dropped before their next use
  uint64_t size = 0;
  // A mapping that has this needs no new guess. It rises with each change, and once a second.
  uint64_t serial = 1;
  ByteRuns filled, open;
  Change* first_open = nullptr;

  // The bytes of its recent writes, and when they were last counted: see is_rewritten_too_fast().
  uint64_t recent_bytes = 0;
  Time counted_at = 0;
};

class ClaimedFiles {
 public:
  // These four need no lock. The last may say yes without cause.
  uint32_t count() const { return count_; }
  bool empty() const { return count_ == 0; }
  bool has_open_writes() const { return with_open_writes_ > 0; }
  bool might_have(Ino ino) const { return !empty() && by_ino_.might_have(key(ino)); }

  const List<ClaimedFile>& all() const REQUIRES_JOB_LOCK { return all_; }
  ClaimedFile* find(Ino ino) const REQUIRES_JOB_LOCK;
  // Null if the file cannot be claimed so.
  ClaimedFile* add(Process& holder, Ino ino, Claim claim) REQUIRES_JOB_LOCK;
  // With its region.
  void end(ClaimedFile& file) REQUIRES_JOB_LOCK;

  // Before the overlay is reset. The same version number may then stand for other bytes.
  void note_rollback() REQUIRES_JOB_LOCK;
  // A process was killed with the job's lock. Its stores to these records have been taken back, but
  // not its system calls. `claimed` was `last_claimed` before that.
  void note_dead_holder(Ino claimed) REQUIRES_JOB_LOCK;

  uint64_t filled_bytes = 0;
  Ino last_claimed{};
  // The latest files that the job has changed while they were over kLargestOthersFile.
  Ino large_files[16] = {};
  uint32_t large_file_count = 0;
  // Some file is on the mount and still claimed, or is still in use though the daemon is away.
  std::atomic<bool> needs_supervisor = false;

 private:
  friend ClaimedFile;

  static Key key(Ino ino) { return key_of(ino, Aspect::content); }
  uint64_t next_window() REQUIRES_JOB_LOCK;

  std::atomic<uint32_t> count_ = 0, with_open_writes_ = 0;
  uint64_t windows_used_ = 0;
  List<ClaimedFile> all_;
  Table<ClaimedFile> by_ino_;
};

}  // namespace ahead::run

// The one table of a process's mappings. mappings.h explains what the states are for.
//
// Trapping every munmap and mprotect would slow malloc and the dynamic loader. So a mapping that is
// in the table is put into the *arena*, a range of addresses for which the filter traps those
// calls, and the table is exact without asking the kernel. If a program insists on an address
// elsewhere, its process has those calls trapped everywhere from then on.
//
// The table belongs to one address space, and is guarded by the Program's lock.
#pragma once

#include <sys/mman.h>

#include "run/runtime/kernel/arena.h"
#include "run/runtime/kernel/waiting.h"
#include "run/runtime/vfs/mapped_looks.h"
#include "run/runtime/vfs/proc_maps.h"

namespace ahead::run {

inline bool is_in_wide_arena(const void* address) {
  return as_word(address) - kWideArena < kWideArenaBytes;
}
// In either.
inline bool is_in_arena(const void* address) {
  return as_word(address) - kArena < kArenaBytes || is_in_wide_arena(address);
}
inline size_t whole_pages(size_t length) { return (length + kPage - 1) / kPage * kPage; }

struct Mapping {
  enum class State : uint8_t {
    plain,    // private memory of the kernel's, listed only for its advice about fork
    copy,     // private memory that holds the file as the job saw it
    real,     // the kernel's own shared mapping
    claimed,  // of the job's own pages of a file of the share: see claimed_mappings.h
  };

  char* end() const { return start + length; }
  bool contains(const void* address) const { return address >= start && address < end(); }
  bool is_of_share() const { return ino != Ino::none; }
  bool is_on_mount() const { return state == State::real && is_of_share(); }
  bool is_claimed() const { return state == State::claimed; }
  bool is_of_local_file() const { return id != FileId{}; }
  // Whether others could see a store at once.
  bool shows_stores() const { return state == State::real && protection & PROT_WRITE; }
  // Whether a load could see a store from outside the job.
  bool shows_outsiders() const {
    if (state != State::real) return false;
    if (region) return region->privacy != Region::Privacy::job_only;
    return may_change_outside || (is_temporary && !job().local.keeps_outsiders_from_temp());
  }
  // Whether the runtime decides how far it may be touched: see access.h.
  bool is_guarded() const { return (region || shows_stores()) && !is_of_share(); }

  char* start = nullptr;
  size_t length = 0;  // in whole pages
  State state{};
  bool is_shared = false;
  bool may_write = false;           // its descriptor allowed that
  bool was_writable = false;        // at any time
  bool has_told_of_loss = false;    // a call has failed for its stores
  bool must_stay_open = false;      // see access.h
  bool is_being_lowered = false;    // between the two passes of lower_access()
  bool made_its_file = false;       // its descriptor came from the open() that created the file
  bool may_change_outside = false;  // its file, which is not of the share
  bool is_temporary = false;        // its file is in $TMPDIR, and so may once that is opened
  bool is_installed = false;        // it only loads, from a file in Zone::system
  MappedLooks::Place logged_as = 0;
  bool dont_fork = false, wipe_on_fork = false;
  int protection = 0;             // as the program has set it
  Access access = Access::write;  // as far as the runtime allows it just now

  // Its file, if it has one: of the share, or local.
  Ino ino{};
  SharedFile opened_as;  // for vfs/proc_maps.h
  FileId id;
  uint64_t offset = 0;
  ValidatedVersion validated;  // of the content that a copy shows, or real pages at least
  uint32_t pieces = 0;         // of the cache that it was made of, before any split
  Region* region = nullptr;
  uint64_t serial = 0;  // of its ClaimedFile, when the process last guessed that file's version
  // A mapping keeps its open file description, and so a flock, after the last close. This has the
  // descriptor until it is closed, and the description afterwards.
  int fd = -1;
  Description* description = nullptr;
};

// Of what a loader has laid over memory of its own, which the table does not list. Nobody tells
// when that is unmapped, so a later entry hides an earlier one.
struct UntrackedNames {
  std::span<MappedName> all() { return {entries, count}; }
  void add(const MappedName& name);
  // Another file has been mapped there.
  void hide(char* start, size_t length);

  size_t count;
  MappedName entries[kMaxMappings / 4];
};

// See claimed_mappings.h.
struct ClaimsOfProcess {
  bool has_grants = false;
  bool must_move = false;  // all of its files, before the program runs again
  // The first of its open writes, or 0, and what that has to follow.
  Position first_open = 0;
  Antecedents followed;
  Time keeps_until = 0;  // what it owns, though that is wanted, unless it makes a call
};

// Sorted by address. Adding or removing an entry moves the others.
class MappingTable {
 public:
  // What the mappings that are shared amount to, for the checks that every call makes.
  struct Summary {
    bool has_real_share_files = false;
    bool may_have_stores = false;  // to one of those
    bool has_claimed_files = false;
    bool has_real_local_files = false;
    bool has_logged_files = false;
    bool is_guarded = false;
    bool shows_stores = false;  // and is not protected
    bool has_closed = false;    // that cannot be touched as the program believes
    bool must_stay_open = false;
  };

  // The process's own, which is made when it is first needed. Null if there is no room for more.
  static MappingTable* with_room();
  // Relative to a table's address.
  static InoTable ino_table();

  std::span<Mapping> all() { return {entries_, count_}; }
  std::span<Mapping> overlapping(const void* start, size_t length);
  // The same, after splitting those that reach beyond the range.
  std::span<Mapping> split_out(char* start, size_t length);
  void insert(const Mapping& mapping);
  void erase(std::span<Mapping> entries);
  // After the state, the protection or the access of a shared mapping has changed.
  void summarise();

  // Takes a free range of the arena with an inaccessible mapping. Null if there is none.
  char* reserve(size_t length);

  Summary summary;
  size_t open_descriptors = 0;   // how many entries have an `fd`
  uint64_t writes_followed = 0;  // see follow_writes()
  uint64_t locks_followed = 0;   // of Job::locks_taken
  // See dead_mount.h. The first is present_mount() when its files of the share were mapped.
  uint32_t mount = 0;
  bool stands_still = false;
  bool has_made_call = false;  // since it last took a region from another process
  ClaimsOfProcess claims;

 private:
  void split_at(char* address);

  size_t count_ = 0;
  uintptr_t next_place_ = kArena;
  Mapping entries_[kMaxMappings];

 public:
  MappedLooks looks;  // last, so that the members above share a page
  UntrackedNames untracked;
};

// Empty if the process has no table. A vfork child uses its parent's only in access.cc.
inline std::span<Mapping> all_mappings() {
  return program().mappings ? program().mappings->all() : std::span<Mapping>();
}
inline std::span<Mapping> mappings_in(const void* start, size_t length) {
  return program().mappings ? program().mappings->overlapping(start, length) : std::span<Mapping>();
}
inline MappingTable::Summary mapping_summary() {
  return program().mappings ? program().mappings->summary : MappingTable::Summary{};
}

}  // namespace ahead::run

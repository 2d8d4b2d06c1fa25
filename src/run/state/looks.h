// What keeps a job's looks at local disk in order with everything that it has done before them.
//
// The problem. `mkdir share/lock; cat /local/counter` reads the counter a round trip before the
// lock is real, and a colleague may take the lock, count and let go in between. Every program does
// the like, if only by loading its libraries after make has written a file.
//
// The usual case costs nothing. A batch carries the date at which it was begun, and the sequencer
// passes it only if nobody could tell that it did not happen then (server/sequencer/backdating.h).
// Every later look, whatever it was at, then came after it.
//
// If the batch is late, as when a colleague has listed the folder meanwhile, the supervisor repeats
// the unconfirmed looks. If they come out the same, they could as well have been made now, so it
// sends the batches again with the present date. That is why looks are logged here. One that comes
// out otherwise is undone through its *anchor*: the last guess in its causal past, which has a
// checkpoint already. So a look needs neither a checkpoint nor, mostly, the job's lock.
//
// Some things have no date: a held effect on local disk, whose readers nobody knows; a change that
// has no checkpoint to go back to; and everything, for a while, in a job whose batches keep being
// late. A look that follows one of those is anchored at a *check* instead. That is an outside
// effect (run/state/effects.h), which repeats its looks in its turn and holds later changes back.
//
// Held output has no date either. But in a build the batch mostly waits for it anyway, behind a
// barrier, and then its looks are simply repeated before it is sent.
#pragma once

#include "fs/date.h"
#include "run/state/containers.h"
#include "run/state/local_disk.h"

namespace ahead::run {

struct Process;

// A place in the journal at which a process can be rolled back. The process may be gone once that
// position has been confirmed.
struct Anchor {
  Process* process = nullptr;
  Position at = 0;
};

// What lstat said of a local path, as far as the program was told. The path follows it.
struct Look {
  enum Part : uint8_t {
    kAccess = 1 << 0,        // mode, uid and gid
    kContent = 1 << 1,       // size and modified
    kChanged = 1 << 2,       // changed
    kUnrepeatable = 1 << 3,  // nothing could show that it still holds
    kText = 1 << 4,          // it is of a setting, and `size` is a digest of its text
    kSize = 1 << 5,          // size alone
  };

  static Look of(const struct stat& status, uint8_t parts);
  static Look of_text(const char* path);
  // Whether `now`, which has every part, agrees with this.
  bool is_borne_out_by(const Look& now) const;
  static size_t bytes_for(size_t path) { return (sizeof(Look) + path + 7) & ~size_t{7}; }
  std::string_view path() const { return {reinterpret_cast<const char*>(this + 1), path_length}; }

  Anchor anchor;  // at 0 once it has been undone
  FileId id;
  off_t size = 0;
  Time modified = 0, changed = 0;
  uint32_t mode = 0, uid = 0, gid = 0;
  uint8_t error = 0;  // if there was one, nothing else counts
  uint8_t parts = 0;
  bool is_checked = false;      // its anchor is a check
  bool follows_output = false;  // it is repeated before its anchor's batch is sent
  uint16_t path_length = 0;
};

// One process adds to a block, under its Program's lock but not the job's. Looks follow it.
struct LookBlock {
  bool try_to_add(const Look& look, std::string_view path);
  bool any_of(auto holds) {
    for (uint32_t at = 0, end = used; at < end;) {
      auto& look = *reinterpret_cast<Look*>(reinterpret_cast<char*>(this + 1) + at);
      at += Look::bytes_for(look.path_length);
      if (holds(look)) return true;
    }
    return false;
  }
  void for_each(auto visit) {
    any_of([&](Look& look) { return visit(look), false; });
  }

  Link<LookBlock> link;
  Position first_anchor = 0, last_anchor = 0;
  uint32_t capacity = 0;
  std::atomic<uint32_t> used = 0;
};

// A process that is committed has the kernel change local names at once. That would spoil a
// sibling's look which has yet to be repeated, as when parallel compilers share the folder of their
// cache. So each side leaves a mark and then reads the other's, and one of them waits. Keys share
// slots.
class SiblingsMarks {
 public:
  // Before a look that is sure to be repeated is logged.
  void note_look(Key key, Position anchor);
  Position last_look(Key key) const { return looks_[key % kSlots]; }
  // How many direct changes of that folder are under way. A process that is killed is never taken
  // off, which makes looks wait more often.
  std::atomic<uint32_t>& changers_of(FileId folder) { return changers_[folder.key() % kSlots]; }

 private:
  static constexpr size_t kSlots = 2048;
  std::atomic<Position> looks_[kSlots];
  std::atomic<uint32_t> changers_[kSlots];
};

class Looks {
 public:
  // Afterwards the process's block has room for a look at a path of that length.
  void make_room(Process& process, size_t path_length) REQUIRES_JOB_LOCK;
  // When the process is forgotten.
  void free_block_of(Process& process) REQUIRES_JOB_LOCK;
  void free_confirmed() REQUIRES_JOB_LOCK;
  // Some of those visited may be confirmed or undone already.
  void for_each(auto visit) REQUIRES_JOB_LOCK {
    for (LookBlock& block : full_) block.for_each(visit);
    for (LookBlock& block : filling_) block.for_each(visit);
  }
  // Those that hold a look whose anchor lies between these two positions. Until that anchor is
  // confirmed or undone such a block only grows, and so may be read without the lock.
  void for_each_block_between(Position after, Position before, auto visit) REQUIRES_JOB_LOCK {
    const auto is_between = [&](const Look& look) {
      return look.anchor.at > after && look.anchor.at < before;
    };
    for (List<LookBlock>* blocks : {&full_, &filling_}) {
      for (LookBlock& block : *blocks) {
        if (block.last_anchor > after && block.first_anchor < before && block.any_of(is_between))
          visit(block);
      }
    }
  }
  uint64_t bytes() const { return full_bytes_; }  // towards the cap

  // Comes first in every look, even one that needs no entry in the log.
  void note_look(Position journal_tail);

  // A batch has been begun.
  void date_open_batch() REQUIRES_JOB_LOCK;

  SiblingsMarks marks;
  RemoteClock sequencer_clock;  // guarded by the job's lock, as are the next two
  bool dates_batches;
  Date open_date;
  // A recent time of day, which spares most looks at old files a call for the present one.
  std::atomic<Time> recent_time;
  // Steps up to here may have no date. Until they are confirmed, every look is checked.
  std::atomic<Position> undated_through;
  // Rises as the supervisor begins to repeat the looks for a new date, or drops a date. A look that
  // is under way then may be neither among those nor after the date, so its call starts over.
  std::atomic<uint32_t> redatings;
  // No look has followed a step beyond this position, so those need no date as yet. A look raises
  // this and then reads `undated_through`, and the supervisor does the reverse.
  alignas(64) std::atomic<Position> last_look;

 private:
  void destroy(LookBlock& block) REQUIRES_JOB_LOCK;

  alignas(64) List<LookBlock> filling_, full_;
  uint64_t full_bytes_;
};

}  // namespace ahead::run

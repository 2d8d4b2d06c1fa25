// What a client holds read leases on, as its mount and every process of its jobs see it.
// Freestanding, and free of locks and system calls. See docs/internals/leases.md.
//
// There are two tables in shared memory, with the same slots. LeaseTable is at the end of the
// cache's index, and only the daemon writes it. It gives the true versions of each leased inode, so
// whether a fact is leased does not depend on what the cache happens to hold.
//
// LeaseUses is written by readers. The sequencer must know when facts were read, to give late
// changes the right times (server/sequencer/timestamps.h). It counts another client's lease as one
// long read. But a client keeps its leases on what it changes itself, so its daemon has to tell
// whether one of its other programs has read those facts meanwhile.
#pragma once

#include <array>
#include <atomic>

#include "fs/volume.h"
#include "wire/local/cache_view.h"
#include "wire/local/lost_pages.h"

namespace ahead::inline wire {

inline constexpr uint32_t kLeaseSlots = 2 * kMaxLeasedInodes;

// A Bloom filter of files, whose one writer counts the files that have each bit.
template <uint32_t kBits>
struct FileFilter {
  static_assert(kBits <= 1 << 16);
  using Counts = std::array<int, kBits>;

  static std::array<uint32_t, 2> bits_of(Ino ino) {
    const uint64_t hash = static_cast<uint64_t>(ino) * 0x9e3779b97f4a7c15;
    return {static_cast<uint32_t>(hash >> 48) % kBits, static_cast<uint32_t>(hash >> 32) % kBits};
  }
  bool has(uint32_t bit) const { return words[bit / 64] >> bit % 64 & 1; }
  void count(Ino ino, int change, Counts& counts) {
    for (const uint32_t bit : bits_of(ino)) {
      if (has(bit) != ((counts[bit] += change) > 0)) words[bit / 64] ^= uint64_t{1} << bit % 64;
    }
  }
  bool might_have(Ino ino) const {
    const auto [first, second] = bits_of(ino);
    return has(first) && has(second);
  }

  std::atomic<uint64_t> words[kBits / 64];
};

struct LeaseTable {
  // A slot keeps its inode until the whole table is emptied.
  struct Entry {
    std::atomic<Ino> ino;
    std::atomic<Version> versions[3];  // 1 + that of each Aspect but `name`; 0 while not leased

    std::atomic<Version>& of(Aspect aspect) { return versions[static_cast<int>(aspect) - 1]; }
    bool has(Aspect aspect, Version version) const {
      return versions[static_cast<int>(aspect) - 1].load() == version + 1;
    }
  };

  // Where the inode is or belongs. Files that were made together have consecutive numbers, and stay
  // together here, since a short process pays for each page that it touches.
  uint32_t slot_of(Ino ino) const {
    constexpr uint64_t kRun = 64;
    const auto number = static_cast<uint64_t>(ino);
    const uint64_t hash = number / kRun * 0x9e3779b97f4a7c15;
    uint32_t slot = ((hash >> 40) * kRun + number) % kLeaseSlots;
    for (uint32_t step = 0; step < kLeaseSlots; step++) {
      const Ino found = entries[slot].ino.load();
      if (found == ino || found == Ino::none) break;
      slot = (slot + (hash >> 20 | 1) % kLeaseSlots) % kLeaseSlots;
    }
    return slot;
  }

  std::atomic<uint64_t> withdrawals;  // rises after each
  // A job that has not yet heard of this generation of the user's groups must use no lease.
  std::atomic<uint64_t> groups_generation;
  // Add it to the kernel's time of day for the share's. It is here so that jobs and the mount
  // follow a step of the share's clock at the same moment.
  std::atomic<Time> clock_offset;
  std::atomic<bool> has_stopped;  // set before the daemon unmounts
  // The daemon has stopped in good order: every write that the mount took from this user is saved,
  // and no request that it failed with ENOTCONN, or left unanswered, has had any effect. It is set
  // before `has_stopped`, and counts only from then on.
  std::atomic<bool> has_saved_all;
  // The files to which the mount has taken writes that the cache does not show yet.
  FileFilter<256> unsaved;
  // When each volume's leases end, by CLOCK_BOOTTIME, which goes on while a laptop is suspended.
  // It comes here so that the first volumes' are on the same page as the above.
  std::atomic<Time> until[kMaxVolumes];
  alignas(64) Entry entries[kLeaseSlots];
  // See client/mount_state/mapped_files.h. A false hit costs round trips, so it is large.
  FileFilter<1 << 16> mapped;
  LostPages lost_pages;
  // When the mount last gave out bytes of a file that a job has open there, by CLOCK_BOOTTIME.
  std::atomic<Time> read_on_mount_at;
  // See client/mount_state/claims.h. The files that are in use on the mount, those of them that may
  // be changed there, and those whose claims somebody is waiting for.
  std::atomic<bool> grants_claims;
  FileFilter<1 << 16> opened, opened_to_write, recalled;
  // Each volume's SpaceFigure as last heard, for jobs to guess. It is 0 if they must ask instead.
  std::atomic<uint64_t> space[kMaxVolumes];
};

// The mount, or one job.
enum class LeaseReader : uint16_t { mount = 1 };

struct LeaseUses {
  // The latest use, and the latest by anybody other than that one's reader.
  class Stamp {
   public:
    void note(LeaseReader reader, Time now) {
      // It is rounded up, so that a compiler's next look at the same folder need write nothing.
      constexpr uint64_t kSlack = 200;
      const uint64_t at = now / kMicrosecond + 1;
      const uint64_t mine = (at + kSlack) << 16 | static_cast<uint16_t>(reader);
      for (uint64_t latest = latest_;;) {
        const bool is_mine = LeaseReader(latest) == reader;
        if (is_mine && latest >> 16 >= at) return;
        if (!is_mine) raise_others(latest >> 16);
        if (latest_.compare_exchange_weak(latest, mine)) return;
      }
    }
    // Errs only towards later times.
    Time last(LeaseReader except) const {
      const uint64_t latest = latest_, others = others_;
      const bool counts = LeaseReader(latest) != except && latest >> 16 > others;
      return static_cast<Time>(counts ? latest >> 16 : others) * kMicrosecond;
    }

   private:
    void raise_others(uint64_t at) {
      for (uint64_t known = others_; known < at && !others_.compare_exchange_weak(known, at);) {
      }
    }

    std::atomic<uint64_t> latest_;  // microseconds, above the reader
    std::atomic<uint64_t> others_;
  };
  struct Use {
    // They are apart so that a new name in a folder is not late for every path that leads through.
    Stamp read;    // its content or listing, or that a name is absent from it
    Stamp passed;  // its attributes, or a name that is in it
    Stamp status;  // its attributes alone, which a new name in a folder does change
  };

  std::atomic<Time> last_use;  // roughly; the daemon renews its leases for a while after that
  // When the LeaseTable was last emptied. The stamps stay in their slots, so every inode counts as
  // read until then.
  std::atomic<Time> emptied_at;
  // The daemon has gone, and a job is about to tell the sequencer of the last of these uses.
  std::atomic<bool> is_closed;
  alignas(64) Use uses[kLeaseSlots];
};

class LeaseView {
 public:
  LeaseView(const LeaseTable& table, CacheView cache) : table_(table), cache_(cache) {}

  // Whether the guess is true at `now`, which must have been read since the program's call began.
  bool covers(const Guess& guess, Time now) const { return covers(guess, now, slot_of(guess)); }

  // The same, for a reader that is going to rely on it.
  bool use(const Guess& guess, Time now, LeaseUses& uses, LeaseReader reader) const {
    const uint32_t slot = slot_of(guess);
    if (!covers(guess, now, slot)) return false;
    const bool passes =
        guess.aspect == Aspect::name ? guess.value != 0 : guess.aspect != Aspect::content;
    (passes ? uses.uses[slot].passed : uses.uses[slot].read).note(reader, now);
    if (guess.aspect == Aspect::attributes) uses.uses[slot].status.note(reader, now);
    if (now - uses.last_use.load(std::memory_order_relaxed) > kSecond / 10) uses.last_use = now;
    // The daemon withdraws an entry before it looks at the stamps, so one of us sees the other.
    if (uses.is_closed) return false;  // likewise
    const LeaseTable::Entry& entry = table_.entries[slot];
    if (guess.aspect != Aspect::name) return entry.has(guess.aspect, guess.value);
    return covers(guess, now, slot);
  }

 private:
  uint32_t slot_of(const Guess& guess) const { return table_.slot_of(guess.ino); }

  // A recall is dealt with before the renewal that follows it, so the end is read first.
  bool covers(const Guess& guess, Time now, uint32_t slot) const {
    if (now >= table_.until[static_cast<uint32_t>(volume_of(guess.ino))]) return false;
    const LeaseTable::Entry& entry = table_.entries[slot];
    return entry.ino == guess.ino && agrees(entry, guess) && entry.ino == guess.ino;
  }

  bool agrees(const LeaseTable::Entry& entry, const Guess& guess) const {
    if (guess.aspect > Aspect::attributes) return false;  // free space is never leased
    if (guess.aspect != Aspect::name) return entry.has(guess.aspect, guess.value);
    if (Inode folder; guess.name == "..") {
      return cache_.find_inode(guess.ino, folder) && folder.parent == Ino{guess.value} &&
             entry.has(Aspect::attributes, version_of(folder, Aspect::attributes));
    }
    // A listing that is exact before and after was so in between.
    const std::optional<Version> listed = cache_.listed_version(guess.ino);
    return listed && entry.has(Aspect::content, *listed) &&
           cache_.find_name(guess.ino, guess.name) == Ino{guess.value} &&
           cache_.listed_version(guess.ino) == listed;
  }

  const LeaseTable& table_;
  const CacheView cache_;
};

}  // namespace ahead::inline wire

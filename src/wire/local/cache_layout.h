// The index in shared memory. Freestanding.
//
// Records are appended to one of two spaces and never change, but for their atomic members, so a
// reader needs no lock and the daemon never waits for one. When a space fills, what is live is
// copied to the other, `generation` is raised, and the old space is emptied. A reader that was
// inside it finds rubbish, which cannot lead it out of the mapping or into an endless loop, and
// then sees that the generation has moved and starts again.
//
// A short process pays a page fault for each part of the index that it touches. So what arrives
// together stays together: a folder's names, its files' inodes and the places of their content.
//
// Any change here or in lease_table.h raises kLocalProtocolVersion, in wire/protocol/local.h.
#pragma once

#include <atomic>

#include "wire/local/cache_view.h"
#include "wire/local/lease_table.h"

namespace ahead::inline wire {

inline constexpr uint64_t kSpaceBytes = 4 * kMaxIndexLiveBytes;
// A spare page keeps a record that rubbish puts at the very end inside the mapping.
inline constexpr uint64_t kLeaseTableOffset = 2 * kSpaceBytes + 4 * kKiB;
inline constexpr uint64_t kIndexBytes =
    kLeaseTableOffset + (sizeof(LeaseTable) / kPage + 1) * kPage;

namespace layout {

// A record's offset in the index, divided by 8. 0 is no record.
using Ref = uint32_t;

template <class T>
const T& at(const char* index, uint64_t ref) {
  return *reinterpret_cast<const T*>(index + ref * 8 % (2 * kSpaceBytes));
}

// Open addressing, at most three quarters full. The slots follow it. Each is 0, or a key's tag
// above its record's Ref.
struct Table {
  uint32_t capacity;  // a power of two
  uint32_t count;
};
using Slot = std::atomic<uint64_t>;

struct PlacedChunk {
  Hash hash;
  ChunkPlace place;
};

struct Node {
  Inode inode;
  Ino home;  // a folder in which it was last seen, if any
  std::atomic<Ref>
      below;  // a folder's NameTable, or a hint: the PlacedChunk that was a file's root
  std::atomic<bool> wrong;  // the inode has changed, and is kept only for its version and names
  bool used;                // by a job, since the last compaction
};

// Files made together have consecutive numbers, and so share a group.
struct Group {
  static constexpr uint64_t kSize = 32;

  uint64_t number;
  std::atomic<Ref> nodes[kSize];
};

// A folder's names. Its table follows it, and each slot leads to a ListedName.
struct NameTable {
  // 1 + the content_version at which the folder held exactly these names. 0 if there is none, and
  // while they are being changed.
  std::atomic<uint64_t> exact;
  // A name that is not here is best guessed absent. This outlasts `exact`.
  std::atomic<uint64_t> whole;
  uint64_t listed;  // as `exact`, but also while the folder is known to have changed since
  Version floor;    // of the last listing: all that is here was true then or later
  Table table;
};
// Whether an entry tells more than the lack of one would.
inline bool matters(const NameTable& names, const ListedName& entry) {
  return entry.ino != Ino::none || !names.whole || entry.seen_at > names.floor;
}
inline constexpr Ref kNamesTable = offsetof(NameTable, table) / 8;
// In a ListedName: an exception to `whole`.
inline constexpr Ino kUnknown{~uint64_t{0}};

struct Roots {
  std::atomic<Ref> groups;
  std::atomic<Ref> chunks;
};

struct Header {
  std::atomic<uint64_t> generation;  // its lowest bit is the space in use
  Roots roots[2];
  std::atomic<uint32_t> segments[kMaxSegments];  // a live segment's number, at its remainder

  bool has_segment(uint32_t number) const {
    return number != 0 && segments[number % kMaxSegments].load(std::memory_order_acquire) == number;
  }
};

constexpr uint32_t tag_of(uint64_t number) { return number * 0x9e3779b97f4a7c15 >> 32; }

inline uint32_t tag_of(const Hash& hash) {
  uint32_t tag;
  __builtin_memcpy(&tag, hash.bytes.data(), sizeof tag);
  return tag;
}

inline uint32_t tag_of(std::string_view name) {
  uint64_t mixed = name.size();
  for (; name.size() >= 8; name.remove_prefix(8)) {
    uint64_t word;
    __builtin_memcpy(&word, name.data(), 8);
    mixed = (mixed ^ word) * 0x9e3779b97f4a7c15;
    mixed ^= mixed >> 32;
  }
  for (const char c : name) mixed = (mixed << 8 | mixed >> 56) ^ static_cast<uint8_t>(c);
  return tag_of(mixed ^ mixed >> 29);
}

struct Probe {
  Ref slot = 0;    // where the key is or belongs
  Ref record = 0;  // 0 if it is not there
};

Probe probe(const char* index, Ref table, uint32_t tag, auto is_key) {
  const uint32_t capacity = at<Table>(index, table).capacity;
  for (uint32_t step = 0; step < capacity; step++) {
    const Ref slot = table + 1 + ((tag + step) & (capacity - 1));
    const uint64_t held = at<Slot>(index, slot).load(std::memory_order_acquire);
    if (held == 0 || (held >> 32 == tag && is_key(Ref(held)))) return {slot, Ref(held)};
  }
  return {};
}

inline Probe probe_group(const char* index, const Roots& roots, Ino ino) {
  const uint64_t number = static_cast<uint64_t>(ino) / Group::kSize;
  return probe(index, roots.groups.load(std::memory_order_acquire), tag_of(number),
               [&](Ref ref) { return at<Group>(index, ref).number == number; });
}

inline Probe probe_chunk(const char* index, const Roots& roots, const Hash& hash) {
  return probe(index, roots.chunks.load(std::memory_order_acquire), tag_of(hash),
               [&](Ref ref) { return at<PlacedChunk>(index, ref).hash == hash; });
}

inline Probe probe_name(const char* index, Ref names, std::string_view name) {
  return probe(index, names + kNamesTable, tag_of(name),
               [&](Ref ref) { return at<ListedName>(index, ref).name() == name; });
}

inline const Node* find_node(const char* index, const Roots& roots, Ino ino) {
  const Ref group = probe_group(index, roots, ino).record;
  if (!group) return nullptr;
  const auto& member = at<Group>(index, group).nodes[static_cast<uint64_t>(ino) % Group::kSize];
  const Ref node = member.load(std::memory_order_acquire);
  return node ? &at<Node>(index, node) : nullptr;
}

// Calls `visit` with the Ref of each record in a table.
void for_each(const char* index, Ref table, auto visit) {
  const uint32_t capacity = at<Table>(index, table).capacity;
  for (uint32_t i = 0; i < capacity && i < kSpaceBytes / 8; i++) {
    const uint64_t held = at<Slot>(index, table + 1 + i).load(std::memory_order_acquire);
    if (held) visit(Ref(held));
  }
}

}  // namespace layout
}  // namespace ahead::inline wire

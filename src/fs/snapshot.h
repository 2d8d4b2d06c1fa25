// How a file in a snapshot is numbered: its live number, with the snapshot's slot in some spare
// bits. So it is an inode like any other to a client, which caches it and guesses about it as usual
// and need know only that it is read-only. See docs/use/snapshots.md.
//
// A slot is used again once its snapshot has been deleted. To a cache that still holds the old one,
// that looks like the same files at a later time, since their versions only rise. A program must
// not go on from the one to the other, so the high bits of those versions say which snapshot it is.
#pragma once

#include <string_view>

#include "fs/inode.h"

namespace ahead::inline fs {

enum class SnapshotSlot : uint8_t {
  none = 0,
  first = 1,
  last = 125,
  remains = 126,  // the servers' record of a removed inode's last mode and place
  folder = 127,   // the folder that holds the snapshots' names
};

inline constexpr int kSnapshotSlotShift = 47;
inline constexpr uint64_t kSnapshotSlotBits = uint64_t{127} << kSnapshotSlotShift;

// In a volume's root, from its first snapshot on. A client leaves it out of listings, or `find`,
// `du` and `rsync` would go through every snapshot.
inline constexpr std::string_view kSnapshotsFolder = ".snapshot";

constexpr SnapshotSlot slot_of(Ino ino) {
  const auto number = static_cast<uint64_t>(ino);
  // A job gives the top two bits to files of local disk, whose other bits can be anything.
  if (number >> 62) return SnapshotSlot::none;
  return SnapshotSlot((number & kSnapshotSlotBits) >> kSnapshotSlotShift);
}

// Whether it is `.snapshot`, or anything below that. Nobody can change it, not even root.
constexpr bool in_snapshot(Ino ino) { return slot_of(ino) != SnapshotSlot::none; }
// Whether it is one snapshot's view of a file.
constexpr bool is_frozen(Ino ino) { return in_snapshot(ino) && slot_of(ino) <= SnapshotSlot::last; }
constexpr bool is_snapshots_folder(Ino ino) { return slot_of(ino) == SnapshotSlot::folder; }

// From format version 8 on, a frozen inode's `version` and `access_version` have its snapshot's id
// added at this place.
inline constexpr int kSnapshotIdShift = 32;
// 0 unless it is frozen, and the servers say so. A later snapshot has a higher id.
constexpr uint32_t snapshot_id_of(const Inode& inode) {
  return is_frozen(inode.ino) ? inode.access_version >> kSnapshotIdShift : 0;
}

constexpr Ino in_slot(SnapshotSlot slot, Ino ino) {
  return Ino{(static_cast<uint64_t>(ino) & ~kSnapshotSlotBits) |
             uint64_t{static_cast<uint8_t>(slot)} << kSnapshotSlotShift};
}
constexpr Ino live_of(Ino ino) { return in_slot(SnapshotSlot::none, ino); }
// Of the volume that has this root.
constexpr Ino snapshots_folder_of(Ino root) { return in_slot(SnapshotSlot::folder, root); }

}  // namespace ahead::inline fs

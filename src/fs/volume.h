// A volume is a subtree with its own sequencer, log and store: see docs/internals/volumes.md. An
// inode's number names its volume, so anybody can tell where a step belongs without a look-up.
#pragma once

#include <cerrno>

#include "fs/guess.h"
#include "fs/mutation.h"

namespace ahead::inline fs {

// Volume 0 holds the share's root. No id is ever used twice.
enum class VolumeId : uint32_t { root = 0 };

inline constexpr int kVolumeShift = 54;
static_assert(uint64_t{kMaxVolumes} << kVolumeShift == uint64_t{1} << 62);

// No inode of the share has either of the top two bits. A job gives such numbers to local files,
// which the rules then treat as one volume.
constexpr VolumeId volume_of(Ino ino) {
  const uint64_t top = static_cast<uint64_t>(ino) >> kVolumeShift;
  return top < kMaxVolumes ? static_cast<VolumeId>(top) : VolumeId::root;
}

// `number` is from one of the client's leased ranges, which are good in every volume.
constexpr Ino in_volume(VolumeId volume, uint64_t number) {
  return Ino{static_cast<uint64_t>(volume) << kVolumeShift | number};
}
constexpr uint64_t number_within_volume(Ino ino) {
  return static_cast<uint64_t>(ino) - static_cast<uint64_t>(in_volume(volume_of(ino), 0));
}

constexpr Ino root_of(VolumeId volume) {
  return in_volume(volume, static_cast<uint64_t>(Ino::root));
}
constexpr bool is_volume_root(Ino ino) { return ino == root_of(volume_of(ino)); }

// A refusal that no program sees: see WallChange in wire/protocol/volumes.h.
inline constexpr int kWallIsChanging = EL2NSYNC;

// The one volume whose sequencer plays a step. The name of a volume's root belongs to the volume
// above, and the root's inode and its ".." to its own.
constexpr VolumeId volume_of(const Guess& guess) { return volume_of(guess.ino); }
constexpr VolumeId volume_of(const Mutation& mutation) {
  return volume_of(mutation.folder != Ino::none ? mutation.folder : mutation.ino);
}

}  // namespace ahead::inline fs

// A volume is a subtree with its own sequencer, log and store: see docs/internals/volumes.md. An
// inode's number names its volume, so anybody can tell where a step belongs without a look-up.
#pragma once

#include <cerrno>

#include "fs/guess.h"
#include "fs/mutation.h"

namespace ahead::inline fs {

// Volume 0 holds the share's root. No id is ever used twice.
enum class VolumeId : uint32_t { root = 0 };

// The bits of an inode's number. The snapshot's are explained in snapshot.h.
//
//                        61-54        53-47    46   45-24    23-18        17-0
//   volumes 0 to 255     volume       snapshot  0   lease    place in the lease
//   later volumes        volume, low  snapshot  1   lease    volume, high place in the lease
//
// So a later volume can use only the first kShortLeaseInos numbers of each lease.
inline constexpr int kVolumeShift = 54, kLaterVolumeShift = 18;
inline constexpr uint64_t kLaterVolumeBit = uint64_t{1} << 46;
inline constexpr uint64_t kShortLeaseInos = uint64_t{1} << kLaterVolumeShift;
inline constexpr uint64_t kLaterVolumeBits = kLeaseInos - kShortLeaseInos;
static_assert(uint64_t{kEarlyVolumes} << kVolumeShift == uint64_t{1} << 62);
static_assert(kMaxVolumes == kEarlyVolumes + kEarlyVolumes * (kLeaseInos / kShortLeaseInos));

constexpr bool is_later(VolumeId volume) { return static_cast<uint32_t>(volume) >= kEarlyVolumes; }

// No inode of the share has either of the top two bits. A job gives such numbers to local files,
// which the rules then treat as one volume.
constexpr VolumeId volume_of(Ino ino) {
  const auto number = static_cast<uint64_t>(ino);
  const uint64_t low = number >> kVolumeShift;
  if (low >= kEarlyVolumes) return VolumeId::root;
  if (!(number & kLaterVolumeBit)) return static_cast<VolumeId>(low);
  const uint64_t high = (number & kLaterVolumeBits) >> kLaterVolumeShift;
  return static_cast<VolumeId>(kEarlyVolumes * (high + 1) + low);
}

// How many numbers at the start of each lease the volume can use.
constexpr uint64_t lease_size_in(VolumeId volume) {
  return is_later(volume) ? kShortLeaseInos : kLeaseInos;
}
constexpr bool fits_in(VolumeId volume, uint64_t number) {
  return number % kLeaseInos < lease_size_in(volume);
}

// `number` is from one of the client's leased ranges, which are good in every volume. One that does
// not fit becomes one of the range that is nobody's, so that the servers refuse it.
constexpr Ino in_volume(VolumeId volume, uint64_t number) {
  const auto id = static_cast<uint64_t>(volume);
  if (!is_later(volume)) return Ino{id << kVolumeShift | number};
  return Ino{id % kEarlyVolumes << kVolumeShift | kLaterVolumeBit |
             (id / kEarlyVolumes - 1) << kLaterVolumeShift |
             (fits_in(volume, number) ? number : 0)};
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

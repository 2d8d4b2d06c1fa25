#pragma once

#include "server/sequencer/state/state_cache.h"

namespace ahead::server {

// Whether the client may have judged by another membership of that group than its user now has.
bool doubts(const Batch& batch, uint32_t group);

// Says which guesses this volume's sequencer judges by itself.
//
// Nearly every batch starts with a path, and every path starts in the root volume. If that volume
// had to confirm each, it would be the whole firm's bottleneck, and nothing would work while it was
// down. But the folders above a volume's root cannot be moved or closed, and the volume has copies
// of their rows, so it can confirm the way to itself.
class Territory {
 public:
  enum class Owner : uint8_t {
    here,       // it is judged as usual
    confirmed,  // it is about the way to this volume, and right
    elsewhere,
  };

  Territory(StateCache& state, VolumeId volume) : state_(state), volume_(volume) {}

  VolumeId volume() const { return volume_; }
  // Whether it is not this one, and may exist.
  bool is_another(VolumeId volume);
  Owner owner_of(const Guess& guess, const Batch& batch, const Identity& user) {
    return volume_of(guess) == volume_ ? Owner::here : owner_of_foreign(guess, batch, user);
  }

  // The folders above the volume's root have been replaced.
  void forget_the_way() { above_.clear(); }

 private:
  Owner owner_of_foreign(const Guess& guess, const Batch& batch, const Identity& user);
  bool is_right_about_the_way(const Guess& guess, const Batch& batch, const Identity& user);

  StateCache& state_;
  const VolumeId volume_;
  std::vector<Ino> above_;  // from the share's root down to the parent of this volume's
};

}  // namespace ahead::server

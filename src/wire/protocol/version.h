// One number says which messages, steps and stored rows a program understands. It is what lets a
// firm upgrade one server at a time, and its clients at any time: see docs/internals/formats.md.
//
// The servers keep a cluster version in the store, and raise it once every one of them runs a
// release that understands more. Until then nothing newer is stored, or promised to a client, so
// any server can take over from any other.
#pragma once

#include <cstdint>

namespace ahead::inline wire {

using FormatVersion = uint32_t;

// This program works with peers and clients of any version between these two.
inline constexpr FormatVersion kOldestVersion = 12;
inline constexpr FormatVersion kNewestVersion = 13;

// It opens stores from this one on, and a sequencer raises them to kOldestVersion before it serves.
// A store of release 0.1, which names no version, counts as being at it.
inline constexpr FormatVersion kOldestStoredVersion = 6;

}  // namespace ahead::inline wire

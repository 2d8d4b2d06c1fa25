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

// The first that could be negotiated, in release 0.2. A store from 0.1 counts as being at it.
inline constexpr FormatVersion kFirstNegotiatedVersion = 6;

// This program works with peers, clients and stores of any version between these two.
inline constexpr FormatVersion kOldestVersion = 6;
inline constexpr FormatVersion kNewestVersion = 13;

// From this one on, a write that takes several batches keeps other writers out, and the servers
// remember where appends ended.
inline constexpr FormatVersion kLongWritesVersion = 7;

// From this one on, files may have access lists.
inline constexpr FormatVersion kAccessListsVersion = 9;

// From this one on, the servers answer a FenceStream.
inline constexpr FormatVersion kFenceStreamVersion = 9;

// From this one on, the servers count the holes of sparse files.
inline constexpr FormatVersion kHolesVersion = 10;

// From this one on, the table of volumes can reserve numbers beyond its end.
inline constexpr FormatVersion kReservedNumbersVersion = 12;

}  // namespace ahead::inline wire

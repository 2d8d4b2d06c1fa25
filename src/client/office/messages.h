// What a client and an office cache say to each other, on a PlainSocket. The cache sees only the
// labels and encrypted blobs of client/office/encryption.h. docs/operate/office-cache.md explains
// the design.
#pragma once

#include <variant>

#include "wire/protocol/codec.h"

namespace ahead::client::office {

inline constexpr uint32_t kVersion = 2;
inline constexpr size_t kMaxLabels = 64;  // in one Get
inline constexpr size_t kMaxBlobBytes = 4 * kMiB;

struct Get {
  uint32_t version = kVersion;
  uint64_t id = 0;
  std::vector<Hash> labels;

  AHEAD_FIELDS(version, id, labels)
};

struct Put {
  Hash label;
  std::string encrypted;  // empty: I was to fetch it, but cannot

  AHEAD_FIELDS(label, encrypted)
};

struct Found {
  uint32_t index = 0;     // in the Get's labels
  std::string encrypted;  // empty: fetch it yourself and Put it, since others may be waiting

  AHEAD_FIELDS(index, encrypted)
};

// Each label is answered once. One that another client is fetching is answered when that is done.
// Meanwhile Gots with nothing in them show that the cache is alive.
struct Got {
  uint64_t id = 0;
  std::vector<Found> found;

  AHEAD_FIELDS(id, found)
};

using ToOffice = std::variant<Get, std::vector<Put>>;

}  // namespace ahead::client::office

// Which chunks lie in each pack. A store's rows say that in the order of the chunks' hashes, and
// whoever copies packs needs it in the order of their places.
#pragma once

#include "server/store/sorted_runs.h"
#include "server/store/store.h"

namespace ahead::server {

struct PackedChunk {
  uint64_t end() const { return place.offset + place.size; }
  bool operator<(const PackedChunk& other) const {
    return std::pair(place.pack, place.offset) < std::pair(other.place.pack, other.place.offset);
  }

  Hash hash;
  Place place;
};

class PackIndex {
 public:
  // It keeps a scratch file in `folder`.
  explicit PackIndex(std::string folder) : chunks_(std::move(folder), 1 << 19) {}

  // Reads every row of a chunk. It keeps those in the packs of `from`, from that offset on.
  Status fill(const State& state, const std::map<PackId, uint64_t>& from,
              const std::function<bool()>& gives_up);
  // For packs in rising order.
  Result<std::vector<PackedChunk>> take(PackId pack);

 private:
  SortedRuns<PackedChunk> chunks_;
};

// A chunk's bytes as a pack would hold them, or none if it is missing or damaged. They are not
// compared with the hash, so this is for a caller that has a Place to check them by.
std::string stored_bytes_of(const Store& store, const Hash& hash);

}  // namespace ahead::server

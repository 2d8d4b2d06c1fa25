// The packs that hold a store's chunks. A chunk's row in RocksDB has only its place. See
// docs/internals/packs.md.
//
// Invariants:
//   1. A row reaches the disk only after the bytes at its place, and the pack's name in the store's
//      folder: RocksDB calls sync() before it writes any table.
//   2. A pack is removed only once no row refers to it, on the disk or in any open snapshot.
//   3. Nothing that is read from a pack is believed without its row's checksum.
#pragma once

#include <atomic>
#include <functional>
#include <map>

#include "server/log/pack.h"
#include "server/store/schema.h"

namespace ahead::server {

inline constexpr size_t kLeastPackedChunkBytes = 256;  // a smaller one stays in its row

struct Place {
  // Whether these are the bytes that were put here.
  bool holds(const Hash& hash, std::string_view bytes) const;

  PackId pack{};
  uint64_t offset = 0;
  uint32_t size = 0;
  uint64_t checksum = 0;

  AHEAD_FIELDS(pack, offset, size, checksum)
};

// Nothing if this value of a chunk's row is the chunk itself. No release has stored a chunk with a
// trailing zero, so that is what marks a place.
std::optional<Place> place_in(std::string_view value);

// Any thread may use it.
class Packs {
 public:
  // Where the log has already put a chunk. It has no pack if it has not.
  struct InLog {
    std::shared_ptr<Pack> pack;
    uint64_t offset = 0;
  };
  struct Summary {
    uint64_t bytes = 0;
    bool has_strays = false;  // it may hold bytes of a write whose commit was cut short
  };

  explicit Packs(std::string folder) : folder_(std::move(folder)) {}
  ~Packs();
  Status load();

  // Returns the value for the chunk's row. It never waits for the disk.
  std::string put(const Hash& hash, std::string_view bytes, const InLog& in_log);
  Result<std::string> read(const Hash& hash, const Place& place) const;
  // Whether there is such a pack, and it is long enough. It reads nothing.
  bool covers(const Place& place) const;
  // Makes all that has been put durable. Once it has failed, it always does.
  Status sync();

  uint64_t bytes() const { return bytes_; }
  uint64_t bytes_added() const { return added_; }  // since it was loaded
  uint64_t bytes_in_memory() const { return in_memory_; }

  // Leaves out those with pieces that are yet to commit, which would pass for garbage.
  std::map<PackId, Summary> collectable() const;
  bool has_strays() const;
  // A chunk in this pack has had to be mended, so its neighbours are worth a look.
  void note_damage(PackId id);
  std::set<PackId> take_damaged();
  // No further chunk gets a place in it.
  void condemn(PackId id);
  // No durable row refers to it, nor any snapshot from RocksDB's `sequence` on.
  void retire(PackId id, uint64_t sequence);
  uint64_t retired_bytes() const;  // that are still on the disk
  // Removes retired packs that no snapshot needs, and notes which of the log's are finished.
  Status tidy(const std::function<uint64_t()>& oldest_snapshot);
  // Calls `make`, which puts a copy of the rows in `folder`, and links their packs there.
  Status link_into(const std::string& folder, const std::function<Status()>& make);

 private:
  struct Held {
    uint64_t bytes = 0;
    bool is_condemned = false;
  };
  // One that this process is writing.
  struct Open {
    std::shared_ptr<Pack> pack;
    bool is_the_logs = false;
    uint64_t needed = 0, durable = 0;  // how far places reach, and how far they are safe
  };

  std::string path_of(PackId id) const { return folder_ + "/" + pack_name(id); }
  std::string mark_of(PackId id) const;
  void hold(const std::shared_ptr<Pack>& pack, uint64_t end, bool is_the_logs);
  Status sync_open_packs();
  Status settle();

  const std::string folder_;
  std::atomic<uint64_t> bytes_ = 0, added_ = 0, in_memory_ = 0;

  std::mutex removing_, syncing_;  // taken in this order, and then mutex_
  mutable std::mutex mutex_;       // never held over a system call
  Status synced_;                  // under syncing_
  std::map<PackId, Held> held_;
  std::map<PackId, Open> open_;
  std::set<PackId> with_strays_, damaged_;
  std::shared_ptr<Pack> own_;           // for chunks that the log has in no pack
  std::map<PackId, uint64_t> retired_;  // changed under both removing_ and mutex_
};

}  // namespace ahead::server

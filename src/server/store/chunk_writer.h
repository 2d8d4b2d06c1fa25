// Puts the chunks of log entries into the store. A whole chunk just gets its place in a pack. A
// patch is laid on its base, which is the chunk that it replaces in some file, so each block that
// is written a little at a time grows a chain of patches. Two things keep that cheap.
//
// Merging. A read follows the chain, so its length is limited. At the limit the new patch is merged
// with those below it, down to the first that is larger than all above it together. As in a
// log-structured merge tree, each byte is then written only a few times over. Once a chain
// outweighs its chunk, as when a database has overwritten a block, the chunk is written whole.
//
// Early deletion. The patches that a merge absorbs are usually garbage, and deleting them at once
// mostly keeps them from ever being flushed. But chunks are named by their content, so another file
// may use one. A patch is therefore deleted only while it is known to be unshared, which rests on
// two invariants of the log:
//
//   1. Each time that a place in a file comes to refer to a chunk, an entry carries that chunk.
//   2. A patch's base is the chunk that the same place referred to until then.
//
// So a patch that has arrived once, and has been the base of another since, is used only by that
// other. A snapshot or a clone makes references without carrying the chunks, so its entry has a row
// of Table::sharing, at which the store forgets which patches are unshared. Forgetting them is
// always safe: a sweep then collects them.
//
// Every server merges for itself. It is used under the store's lock for writing.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>

#include "server/store/packs.h"
#include "server/store/patch.h"

namespace rocksdb {
class WriteBatch;
}

namespace ahead::server {

class Database;

using HashSet = absl::flat_hash_set<Hash, std::hash<Hash>>;

// Lasts for one write to the database. It borrows the bytes that it is given.
class ChunkWriter {
 public:
  // `unshared` lasts from one writer to the next. Unless `spared` is null a sweep is running, and
  // every chunk that is written or relied on is added to it.
  ChunkWriter(Database& database, HashSet& unshared, HashSet* spared)
      : database_(database), unshared_(unshared), spared_(spared) {}

  void put_whole(const Hash& hash, std::string_view bytes, const Packs::InLog& in_log = {});
  // `is_final` says that the same entry updates the file's inode. If not, a failover may cut that
  // update off, and the file then keeps the base. It fails only if the store is damaged.
  Status put_patch(const Hash& hash, std::string_view value, bool is_final);
  void add_to(rocksdb::WriteBatch& batch) const;

 private:
  struct Link {
    Hash hash;
    size_t bytes = 0;  // of its row
  };
  struct Chain {
    std::vector<Link> patches;  // from the top
    Hash bottom;                // whole, or empty
  };

  // As chunk_key() and patch_key() give them, without an allocation.
  struct RowKey {
    Table table{};
    Hash hash;

    std::string_view bytes() const { return {reinterpret_cast<const char*>(this), sizeof *this}; }
    bool operator==(const RowKey&) const = default;
    template <class State>
    friend State AbslHashValue(State state, const RowKey& key) {
      return State::combine(std::move(state), key.table, std::hash<Hash>()(key.hash));
    }
  };
  static_assert(sizeof(RowKey) == 1 + sizeof(Hash));
  struct Pending {
    std::optional<std::string_view> value;  // empty: erase it
    std::string place;  // if any, it is written instead. The patches that follow need the bytes
  };

  Result<std::string> read(const RowKey& key) const;
  // ENOENT if it is too long, or, unless it `is_live`, incomplete. EIO if a row cannot be read.
  Result<Chain> chain_of(Hash hash, bool is_live) const;
  Result<std::string> bytes_of_live(const Hash& hash);
  void rely_on(const Chain& chain);
  Status merge(const Hash& hash, const PatchRow& patch, size_t patch_bytes, const Chain& chain);
  void erase_patch(const Hash& hash);

  Database& database_;
  HashSet& unshared_;
  HashSet* const spared_;
  absl::flat_hash_map<RowKey, Pending> rows_;
  std::deque<std::string> made_;  // the values that it has made itself
};

}  // namespace ahead::server

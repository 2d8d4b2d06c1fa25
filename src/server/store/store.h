#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <span>

#include "base/clock.h"
#include "server/log/disk_room.h"
#include "server/log/saved_mark.h"
#include "server/store/chunk_writer.h"
#include "server/store/entry.h"
#include "server/store/state.h"

namespace ahead::server {

class Database;

// The committed state, in RocksDB and in packs. It keeps no write-ahead log of its own: after a
// crash it holds the entries up to some position, and the log supplies the rest. Safe on any
// thread.
class Store {
 public:
  // For a store that opens with fewer entries than it had flushed. RocksDB takes damage to the
  // last records of its MANIFEST for a torn write, and says nothing.
  enum class IfBehind : uint8_t { refuse, leave_it_to_the_log };

  // Creates `folder` if it is missing. `cache_bytes` is for blocks read from disk.
  static Result<std::unique_ptr<Store>> open(const std::string& folder,
                                             uint64_t cache_bytes = 64 * kMiB,
                                             IfBehind if_behind = IfBehind::refuse);
  // Changes none of its files.
  static Result<std::unique_ptr<Store>> open_to_read(const std::string& folder);
  ~Store();

  // `hook` is called once, on any thread, when something cannot be read or written. Set it first.
  void on_damage(std::function<void(Error)> hook);
  // Where to get a copy of a damaged chunk. If that works the store stays sound. Set it first.
  void mend_from(std::function<std::optional<std::string>(const Hash&)> find_copy);
  // Empty if it is missing or damaged, which it neither mends nor reports.
  std::optional<Assembled> sound_chunk(const Hash& hash) const;
  // Mends a chunk that is missing or damaged and returns it, or else reports the damage.
  std::optional<std::string> mend(const Hash& hash);

  // Before apply(): lets chunks stay in the packs of a log in `folder`, unless an operator has put
  // that on another file system.
  void share_packs_with(const std::string& folder);
  // All of them or none. `first` follows applied(). `preview` sees each before any reader can.
  // A chunk that lies within one of the `stretches` of such a log is not written again.
  Status apply(Position first, std::span<const std::string> entries,
               const std::function<void(const Entry&)>& preview = {},
               std::span<const Stretch> stretches = {});
  Position applied() const { return applied_; }
  // No read that has finished shows anything later.
  LogPoint point() const;
  FoundingId founding() const { return founding_; }  // as it was when the store was opened
  // Returns the position up to which it is now durable.
  Result<Position> flush();
  // Makes `folder`, mostly of hard links, which opens as a store with the present state.
  Status checkpoint(const std::string& folder);

  const State& latest() const { return *latest_; }
  std::shared_ptr<const State> snapshot() const;

  // See ReadWatch::finds_one_stuck().
  bool has_stuck_read();

  const std::string& folder() const;
  Space space() const;
  DiskRoom room() const { return DiskRoom::at(folder()); }
  // What is yet unused of other volumes' reservations on its disk, and of its own.
  void share_disk(uint64_t others, uint64_t own) { kept_for_others_ = others, kept_for_it_ = own; }
  uint64_t room_for_users() const {
    const uint64_t all = room().for_users();
    return std::max(all - std::min<uint64_t>(all, kept_for_others_),
                    std::min<uint64_t>(all, kept_for_it_));
  }
  bool is_crowded_out() const { return kept_for_others_ > 0 && room_for_users() == 0; }
  // Call it often: see CompactionBudget.
  void budget_compactions();
  uint64_t chunk_bytes() const;                                  // on disk, garbage included
  uint64_t bytes_applied() const { return bytes_; }              // since it was opened
  uint64_t revocations_applied() const { return revocations_; }  // likewise
  uint64_t bytes_stored() const { return stored_; }              // for those
  // The parts of chunk_bytes() and bytes_stored() that are in RocksDB's own files.
  uint64_t table_bytes() const;
  uint64_t bytes_stored_in_tables() const { return stored_in_tables_; }

  // For server/store/sweep.h. Until end_sweep(), erase_chunks() spares every chunk that has been
  // written since this snapshot. Null while there are chunks whose inode is yet to come.
  std::unique_ptr<State> begin_sweep();
  Status erase_chunks(std::span<const Hash> hashes);
  // Rows that no snapshot needs, which no entry will ever write again: see history.h.
  Status erase_history(std::span<const std::string> keys);
  void end_sweep();
  // As snapshot(), but every chunk that is live in it stays in latest() until the next sweep.
  std::unique_ptr<State> pin();
  Status verify_tables();
  // Gives the room of erased rows back to the disk. Gives up once `stop` is set.
  void reclaim(std::atomic<bool>& stop);
  // One pass of that, which rewrites this fraction of the blob files.
  void compact(double oldest, std::atomic<bool>& stop);

  // For server/store/collection.h and scrub.h.
  bool uses_packs() const;
  Packs& packs() const;
  Database& database() const { return *database_; }
  // Reads a whole chunk that may be dead, and mends it if need be. ENOENT if it has been swept. EIO
  // if no server has a sound copy: the next sweep then finds out whether anything needs it.
  Result<std::string> inspect(const Hash& hash);
  bool has_suspects() const;
  HashSet take_suspects();
  // Gives these chunks new places in packs.
  Status repack(std::span<const std::pair<Hash, std::string>> chunks);
  // The snapshot has every row that will ever refer to one of these packs.
  std::unique_ptr<State> condemn(const std::set<PackId>& ids);
  // For condemned packs to which no row refers any more.
  Status retire(const std::set<PackId>& ids);
  // Waits until no snapshot lacks what has been written so far. False if it has given up.
  bool outlast_views(Clock::duration patience, const std::atomic<bool>& stop);
  // Call it now and then: see Packs::tidy().
  Status tidy();

 private:
  explicit Store(std::unique_ptr<Database> database);

  static Result<std::unique_ptr<Store>> load(Result<std::unique_ptr<Database>> database);
  static Status check_reaches(const std::string& folder, Position flushed);
  void drop_snapshot();
  Status limit_memory();
  uint64_t oldest_view() const;

  std::unique_ptr<Database> database_;
  std::unique_ptr<State> latest_;
  std::atomic<Position> applied_ = 0;
  std::atomic<uint64_t> bytes_ = 0, stored_ = 0, stored_in_tables_ = 0, revocations_ = 0;

  std::atomic<uint64_t> kept_for_others_ = 0, kept_for_it_ = 0;

  std::mutex flushed_mutex_;
  std::optional<SavedMark> flushed_;  // unless it was opened to be read

  mutable std::mutex suspects_mutex_;
  HashSet suspects_;

  mutable std::mutex point_mutex_;
  LogPoint point_;
  FoundingId founding_{};

  // Making one takes the database's lock, so readers share it until the next write.
  mutable std::mutex sharing_;
  mutable std::shared_ptr<const State> snapshot_;

  std::mutex writing_;
  bool continued_ = false, shares_packs_ = false;
  HashSet unshared_;  // see ChunkWriter
  std::optional<HashSet> spared_;
};

}  // namespace ahead::server

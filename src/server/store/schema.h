// The rows that make up a server's state. See docs/internals/server.md.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <string_view>
#include <vector>

#include "fs/content/chunk.h"
#include "server/log/log.h"
#include "server/store/rare.h"
#include "wire/protocol/messages.h"

namespace ahead::server {

// The framing of entries and of the store. Format 2, of release 0.1, is format 3 without tagged
// fields. From 3 on it is the cluster version, in ShareRow, that says what the rows may hold.
inline constexpr uint8_t kStoreFormat = 3;
inline bool is_readable_format(uint8_t format) { return format == 2 || format == kStoreFormat; }

// A key's first byte.
enum class Table : char {
  sharing = 'C',         // only in entries: see chunk_writer.h
  changed_inodes = 'G',  // this and snapshot_marks are explained in difference.h
  lineage = 'H',
  old_inodes = 'I',  // the old_ tables are explained in history.h
  losses = 'L',      // from version 13 on
  old_names = 'N',
  snapshot_plan = 'P',
  numbers_taken = 'R',
  snapshots = 'S',
  snapshot_marks = 'T',
  used_numbers = 'U',
  old_xattrs = 'X',
  changes = 'a',  // only in entries
  origins = 'b',  // only in entries that version 0.1 wrote, and ignored
  chunks = 'c',
  patches = 'd',
  freeze = 'F',
  append_ends = 'e',
  folder_sums = 'f',
  host_rolls = 'h',  // from version 13 on
  inodes = 'i',
  closes = 'k',
  locks = 'l',
  share = 'm',
  names = 'n',
  orphans = 'o',
  progress = 'p',
  leases = 'r',
  streams = 's',
  volumes = 'V',
  wall_change = 'W',
  usage = 'u',
  revoked = 'v',
  xattrs = 'x',
};

struct ShareRow {
  FormatVersion cluster_version() const { return std::max(raised_to, kOldestStoredVersion); }

  ClusterId cluster{};
  uint64_t leases = 0;  // how many have been given
  FormatVersion raised_to = 0;
  Hash secret;  // from which the servers derive keys; no client ever sees it
  // Rises whenever a user loses a group or their account, which changes every OfficeKey.
  uint64_t key_generation = 0;
  VolumeId volume{};              // which this store holds
  std::vector<VolumeId> readers;  // that have ever been granted a read lock here
  bool may_be_leased = false;     // a client may hold read leases whose term is not over
  // A new founding may have lost revocations, so it admits no user until it is sent AdmitUsers. An
  // earlier release ignores this, as it always did, so it is set whatever the cluster's version.
  bool awaits_revocations = false;
  bool has_whole_past = false;  // the next founding is of a single server, which has lost nothing
  // From version 9. Numbers of this lease and of those before it may have been used and collected
  // before version 8, which left no trace of that.
  uint64_t last_untraced_lease = 0;
  uint64_t namings = 0;  // the number of the last NameGhost
  // From version 12. The volume has been deleted, but has files, as on a disk from before that.
  // What users wrote there nobody could find again, so they may change nothing.
  bool is_nameless = false;

  AHEAD_FIELDS(cluster, leases)
  AHEAD_ADDED_FIELDS(raised_to, secret, key_generation, volume, readers, may_be_leased,
                     awaits_revocations, has_whole_past, last_untraced_lease, namings, is_nameless)
};

// The latest terms of office, oldest first: see wire/protocol/lineage.h.
struct LineageRow {
  struct Term {
    TermId id{};
    Position first = 0;  // the entry that added it here

    AHEAD_FIELDS(id, first)
  };

  // For a position that the log has reached. Nothing if its term has been forgotten.
  std::optional<LogPoint> point_at(Position position) const {
    const auto next = std::ranges::upper_bound(terms, position, {}, &Term::first);
    if (next != terms.begin()) return LogPoint{std::prev(next)->id, position};
    if (terms.size() < kMaxRememberedTerms) return LogPoint{TermId{}, position};
    return std::nullopt;
  }

  std::vector<Term> terms;
  FoundingId founding{};   // of the log in which the last of them began
  uint64_t foundings = 0;  // how often that has changed

  AHEAD_FIELDS(terms, founding)
  AHEAD_ADDED_FIELDS(foundings)
};

// A folder that holds names of an inode.
struct Home {
  Ino folder{};
  uint32_t names = 0;
  // If not 0, one more than InodeRow::named_at was before a link came or went in another folder.
  Version named_before = 0;

  AHEAD_FIELDS(folder, names)
  AHEAD_ADDED_FIELDS(named_before)
};

inline constexpr size_t kMaxFormerNames = 16;

// A name that was removed while its inode had others. For those who knew only this one, the inode
// is like a removed one: see access.h.
struct FormerName {
  Ino folder{};
  Version named_at = 0;
  bool is_in_grace = true;  // afterwards it counts only for snapshots

  AHEAD_FIELDS(folder, named_at, is_in_grace)
};

// Nearly always just one, which is then not another wait for memory.
using Homes = absl::InlinedVector<Home, 1>;

inline void fields_of(const Homes& homes, Encoder& encode) {
  encode(homes.size());
  for (const Home& home : homes) encode(home);
}
inline void fields_of(Homes& homes, Decoder& decode) {
  uint32_t left = 0;
  decode(left);
  for (homes.clear(); left > 0 && decode.ok(); left--) decode(homes.emplace_back());
}

struct InodeRow {
  bool lives_in(Ino folder) const { return std::ranges::count(homes, folder, &Home::folder) > 0; }
  Version named_at_in(const Home& home) const {
    return home.named_before ? home.named_before - 1 : named_at;
  }
  Version named_at_in(Ino folder) const {
    const auto home = std::ranges::find(homes, folder, &Home::folder);
    return home == homes.end() ? named_at : named_at_in(*home);
  }
  std::vector<FormerName> former_names() const {
    return former ? *former : std::vector<FormerName>();
  }

  Inode inode;
  uint32_t changed_by = 0;
  SnapshotId changed_after = 0;  // see difference.h; 0 if it is not in the index
  Homes homes;                   // once removed, its last, with no names
  Position kept_since = 0;       // once it has lost a name, when its grace period began
  // Its version when it was last moved, linked, or lost one of several names. An older handle does
  // not show that its holder knows where it is now.
  Version named_at = 0;
  // Of a folder: the volume that was last made below it, if any. Each of those has a copy of this
  // row, for its mode and owner, so the folder cannot be changed as freely as others.
  VolumeId newest_below{};
  bool is_ghost = false;  // this is such a copy, and nobody may reach it here
  StreamId writer{};      // that is in the middle of a long write to it, unless it has ended
  // These two tell a new sequencer what it needs for timestamps (server/sequencer/timestamps.h).
  // The job that last changed it, for as long as no other stream has read it. From version 7 on.
  StreamId private_to{};
  // When its last write was saved, if that was long after the write's own time. A server at version
  // 6 drops it, and does no worse than it always did.
  Time saved_late_at = 0;
  SnapshotId since = 0;      // see history.h
  bool has_history = false;  // some snapshot has shown an earlier value
  // Of a ghost: the last WallChange that it has heard of, and its new wall while that is under way.
  uint64_t wall_change = 0;
  Rare<Wall> loosened;
  Rare<AccessLists> lists;               // from version 9 on: see lists.h
  Rare<std::vector<FormerName>> former;  // the latest kMaxFormerNames

  AHEAD_FIELDS(inode, changed_by, homes, kept_since)
  AHEAD_ADDED_FIELDS(named_at, newest_below, is_ghost, writer, private_to, saved_late_at, since,
                     has_history, wall_change, loosened, lists, changed_after, former)
};

// For a directory's stamp, from version 13 on: see wire/protocol/folder_stamps.h. It is
// apart from the directory's own row, so that a look-up there need not wait for a write to be
// saved.
struct FolderSumRow {
  struct Owner {
    StreamId stream{};
    int64_t names = 0;

    AHEAD_FIELDS(stream, names)
  };

  Version versions = 0;       // FolderStamp::files
  std::vector<Owner> owners;  // each job that has private files here, and some that have ended

  AHEAD_FIELDS(versions, owners)
};

struct NameRow {
  Ino ino{};
  uint8_t type = 0;
  SnapshotId since = 0;

  AHEAD_FIELDS(ino, type)
  AHEAD_ADDED_FIELDS(since)
};

struct XattrsRow {
  std::string bytes;
  SnapshotId since = 0;

  AHEAD_FIELDS(bytes)
  AHEAD_ADDED_FIELDS(since)
};

struct LocksRow {
  bool is_empty() const { return locks.empty() && !has_lost_mapping; }

  std::vector<Lock> locks;
  bool has_lost_mapping = false;  // from version 13 on: see server/sequencer/lost_mappings.h

  AHEAD_FIELDS(locks)
  AHEAD_ADDED_FIELDS(has_lost_mapping)
};

// These form a queue, in the order in which grace periods began.
struct OrphanRow {
  Ino ino{};

  AHEAD_FIELDS(ino)
};

struct LeaseRow {
  uint32_t uid = 0;
  bool is_extent = false;  // it stands for kLeasesPerExtent leases, of which it is the first
  SessionId session{};     // that brought it, in any volume but the root volume

  AHEAD_FIELDS(uid)
  AHEAD_ADDED_FIELDS(is_extent, session)
};

// Its key is a uid. In the root volume only, from version 8 on.
struct NumbersTakenRow {
  uint64_t leases = 0;  // with those that were passed over to align an extent

  AHEAD_FIELDS(leases)
};

// Which of a run of numbers belonged to inodes that have been collected. From version 8 on.
struct UsedNumbersRow {
  static constexpr uint64_t kNumbers = 4096;

  bool has(Ino ino) const {
    const uint64_t place = uint64_t(ino) % kNumbers;
    return place / 8 < bits.size() && (uint8_t(bits[place / 8]) >> place % 8 & 1);
  }
  void add(Ino ino) {
    const uint64_t place = uint64_t(ino) % kNumbers;
    bits.resize(std::max<size_t>(bits.size(), place / 8 + 1));
    bits[place / 8] |= static_cast<char>(1 << place % 8);
  }

  std::string bits;

  AHEAD_FIELDS(bits)
};

// The last closes of a run of inode numbers, from version 13 on. A client takes its numbers in
// order, so one row serves many of a build's files.
struct ClosesRow {
  static constexpr uint64_t kNumbers = 32;

  struct Close {
    uint8_t place = 0;
    Version content = 0, version = 0;  // the inode's, when the sequencer heard of the close
    Time time = 0;

    AHEAD_FIELDS(place, content, version, time)
  };

  static uint8_t place_of(Ino file) { return uint64_t(file) % kNumbers; }
  void erase(Ino file) {
    std::erase_if(closes, [&](const Close& close) { return close.place == place_of(file); });
  }

  std::vector<Close> closes;

  AHEAD_FIELDS(closes)
};

// Its key has a certificate's serial number, or else 0 and a user's name.
struct RevokedRow {
  uint32_t generation = 0;  // for a name: certificates of earlier generations are void

  AHEAD_FIELDS()
  AHEAD_ADDED_FIELDS(generation)
};

struct StreamRow {
  uint32_t uid = 0;
  SessionId session{};
  uint64_t applied = 0;  // the id of its last batch that changed anything
  bool fenced = false;
  std::vector<Ino> locked;
  Ino interrupted{};  // a file that it lost to another writer in the middle of a long write
  uint64_t oldest_ends = 0, next_ends = 0;  // the numbers of its AppendEndsRows
  Time silent_for = 0;                      // of its lease, so much had run out as this was written

  AHEAD_FIELDS(uid, session, applied, fenced, locked)
  AHEAD_ADDED_FIELDS(interrupted, oldest_ends, next_ends, silent_for)
};

// Where each append of one batch ended: see server/sequencer/append_ends.h.
struct AppendEndsRow {
  uint64_t batch = 0;
  std::vector<uint64_t> ends;

  AHEAD_FIELDS(batch, ends)
};

// The last entry of a volume that is about to be served elsewhere: see VolumeEntry::freeze.
struct FreezeRow {
  uint32_t number = 0;

  AHEAD_FIELDS(number)
};

// Its key is a QuotaId. See server/sequencer/quotas.h.
struct UsageRow {
  int64_t bytes = 0;
  int64_t files = 0;
  std::optional<uint64_t> limit;
  uint64_t counts = 0;  // in the volume's row only: see QuotaReport
  // What writes that had returned took beyond the limit. It counts only as far as `bytes` is still
  // beyond that. From version 13 on.
  uint64_t overdrawn = 0;
  // In the volume's row only, from version 13 on: the sizes of all the files that have been erased,
  // and of all that has been cut off files. It wraps round. See server/frontend/removals.h.
  uint64_t released = 0;

  AHEAD_FIELDS(bytes, files, limit, counts)
  AHEAD_ADDED_FIELDS(overdrawn, released)
};

// Its key is its slot.
using SnapshotRow = VolumeSnapshot;

struct SnapshotPlanRow {
  SnapshotId last_id = 0;
  SnapshotSlot last_slot{};
  std::vector<SnapshotSchedule> schedules;

  AHEAD_FIELDS(last_id, last_slot, schedules)
};

// The store's own row, which no entry holds.
struct ProgressRow {
  uint8_t format = kStoreFormat;
  Position applied = 0;
  bool continued = false;  // see Entry

  AHEAD_FIELDS(format, applied, continued)
};

// A table's byte, a big-endian number, then perhaps more. Making one allocates nothing.
class KeyBytes {
 public:
  static constexpr size_t kHeadBytes = 9;

  KeyBytes(Table table, uint64_t number, std::string_view rest = {})
      : size_(kHeadBytes + rest.size()) {
    AHEAD_CHECK(rest.size() <= kMaxName);
    bytes_[0] = static_cast<char>(table);
    number = __builtin_bswap64(number);
    std::memcpy(bytes_ + 1, &number, sizeof number);
    rest.copy(bytes_ + kHeadBytes, rest.size());
  }

  operator std::string_view() const { return {bytes_, size_}; }

 private:
  size_t size_;
  char bytes_[kHeadBytes + kMaxName];
};

template <class Row>
struct Key : KeyBytes {
  using KeyBytes::KeyBytes;
};

inline Table table_of(std::string_view key) { return Table{key.front()}; }
inline std::string prefix_of(Table table) { return {static_cast<char>(table)}; }
inline std::string_view rest_of(std::string_view key) { return key.substr(KeyBytes::kHeadBytes); }
inline uint64_t number_of(std::string_view key) {
  uint64_t number = 0;
  if (key.size() >= KeyBytes::kHeadBytes) std::memcpy(&number, key.data() + 1, sizeof number);
  return __builtin_bswap64(number);
}

inline KeyBytes change_key() { return {Table::changes, 0}; }
inline Key<ShareRow> share_key() { return {Table::share, 0}; }
inline Key<LineageRow> lineage_key() { return {Table::lineage, 0}; }
inline Key<VolumeTable> volume_table_key() { return {Table::volumes, 0}; }
inline Key<WallChange> wall_change_key() { return {Table::wall_change, 0}; }
inline Key<FreezeRow> freeze_key() { return {Table::freeze, 0}; }
inline Key<ProgressRow> progress_key() { return {Table::progress, 0}; }
inline Key<InodeRow> inode_key(Ino ino) { return {Table::inodes, uint64_t(ino)}; }
inline Key<FolderSumRow> folder_sum_key(Ino ino) { return {Table::folder_sums, uint64_t(ino)}; }
inline Key<XattrsRow> xattrs_key(Ino ino) { return {Table::xattrs, uint64_t(ino)}; }
inline Key<LocksRow> locks_key(Ino ino) { return {Table::locks, uint64_t(ino)}; }
inline Key<StreamRow> stream_key(StreamId id) { return {Table::streams, uint64_t(id)}; }
inline Key<AppendEndsRow> append_ends_key(StreamId id, uint64_t number) {
  return {Table::append_ends, uint64_t(id), encode(number)};
}
inline KeyBytes sharing_key() { return {Table::sharing, 0}; }
inline Key<SnapshotRow> snapshot_key(SnapshotSlot slot) {
  return {Table::snapshots, uint64_t(slot)};
}
inline Key<SnapshotPlanRow> snapshot_plan_key() { return {Table::snapshot_plan, 0}; }
inline Key<SnapshotMark> snapshot_mark_key(SnapshotId id) { return {Table::snapshot_marks, id}; }
inline KeyBytes changed_inode_key(SnapshotId after, Ino ino) {
  return {Table::changed_inodes, after, encode(ino)};
}
inline Key<UsageRow> usage_key(QuotaId id) { return {Table::usage, uint64_t(id)}; }
inline Key<RevokedRow> revoked_key(const Revoke& order) {
  return {Table::revoked, order.name.empty() ? order.serial : 0, order.name};
}
inline Revoke revocation_in(std::string_view key, std::string_view value) {
  const RevokedRow row = decode<RevokedRow>(value).value_or(RevokedRow{});
  return {number_of(key), std::string(rest_of(key)), row.generation};
}
inline Key<HostRoll> host_roll_key(uint64_t daemon, std::string_view host) {
  return {Table::host_rolls, daemon, host};
}
inline Key<Losses> losses_key(uint32_t uid) { return {Table::losses, uid}; }
// Of the lease that holds this inode or stream number.
inline Key<LeaseRow> lease_key(uint64_t number) { return {Table::leases, number / kLeaseInos}; }
inline Key<NumbersTakenRow> numbers_taken_key(uint32_t uid) { return {Table::numbers_taken, uid}; }
inline Key<UsedNumbersRow> used_numbers_key(Ino ino) {
  return {Table::used_numbers, uint64_t(ino) / UsedNumbersRow::kNumbers};
}
inline Key<ClosesRow> closes_key(Ino file) {
  return {Table::closes, uint64_t(file) / ClosesRow::kNumbers};
}
inline Key<NameRow> name_key(Ino folder, std::string_view name) {
  return {Table::names, uint64_t(folder), name};
}
inline Key<OrphanRow> orphan_key(Position since, Ino ino) {
  return {Table::orphans, since, encode(ino)};
}
inline std::string chunk_key(const Hash& hash) {
  return prefix_of(Table::chunks).append(bytes_of(hash));
}
inline std::string patch_key(const Hash& hash) {
  return prefix_of(Table::patches).append(bytes_of(hash));
}
inline bool holds_content(Table table) { return table == Table::chunks || table == Table::patches; }
inline Hash hash_of(std::string_view chunk_key) { return child_of(chunk_key.substr(1), 0); }

}  // namespace ahead::server

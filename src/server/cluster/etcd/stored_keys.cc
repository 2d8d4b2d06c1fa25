#include "server/cluster/etcd/stored_keys.h"

#include <sys/stat.h>

#include <algorithm>

#include "base/durable.h"
#include "base/log.h"
#include "server/cluster/etcd/bolt_file.h"
#include "server/cluster/etcd/wal.h"

namespace ahead::server::etcd {
namespace {

namespace api = etcdserverpb;

// In the bucket "key", a row's key is its revision, '_', and its place in that transaction. A 't'
// after those marks a deletion.
constexpr size_t kRevisionBytes = 17;

uint64_t big_endian(std::string_view bytes) {
  uint64_t number = 0;
  for (const uint8_t byte : bytes.substr(0, sizeof number)) number = number << 8 | byte;
  return number;
}

struct Database {
  StoredKeys stored{.revision = 1};  // where etcd begins
  uint64_t applied_index = 0;        // of the Raft log
};

Result<Database> read_database(const std::string& path) {
  const auto file = BoltFile::read(path);
  AHEAD_TRY(file);
  Database database;
  StoredKeys& stored = database.stored;
  const auto note_revision = [&](std::string_view bytes) {
    stored.revision = std::max(stored.revision, static_cast<int64_t>(big_endian(bytes)));
  };
  AHEAD_TRY(file->each_pair("meta", [&](std::string_view key, std::string_view value) {
    if (key == "consistent_index") database.applied_index = big_endian(value);
    // A compaction may have removed the row of the last revision.
    if (key == "scheduledCompactRev" || key == "finishedCompactRev") note_revision(value);
    return Status();
  }));
  AHEAD_TRY(file->each_pair("key", [&](std::string_view key, std::string_view value) -> Status {
    api::Pair pair;
    if (!pair.ParseFromString(std::string(value))) return file->damaged();
    note_revision(key);
    if (key.size() > kRevisionBytes) {
      stored.keys.erase(pair.key());
    } else {
      stored.keys[pair.key()] = {std::move(*pair.mutable_value()), pair.mod_revision()};
    }
    return {};
  }));
  return database;
}

// One that the leader has sent lies beside the member's own until it is put in place.
Result<Database> read_newest_database(const std::string& folder) {
  const auto names = list_folder(folder);
  AHEAD_TRY(names);
  auto newest = read_database(folder + "/db");
  for (const std::string& name : *names) {
    if (!name.ends_with(".snap.db")) continue;
    auto sent = read_database(concat(folder, "/", name));
    if (sent && (!newest || sent->applied_index > newest->applied_index)) newest = std::move(sent);
  }
  return newest;
}

// The Raft log after the last entry that the database has.
struct Tail {
  explicit Tail(uint64_t applied_index) : applied_index(applied_index) {}

  void take(const api::WalRecord& record) {
    if (api::WalState state; record.type() == record.STATE && state.ParseFromString(record.data()))
      committed_index = std::max(committed_index, state.commit());
    if (api::WalEntry entry;
        record.type() == record.ENTRY && entry.ParseFromString(record.data())) {
      // A later leader overwrites what an earlier one had not committed.
      entries.erase(entries.lower_bound(entry.index()), entries.end());
      last_term = entry.term();
      if (entry.index() > applied_index) entries[entry.index()] = entry;
    }
    if (api::WalSnapshot snapshot;
        record.type() == record.SNAPSHOT && snapshot.ParseFromString(record.data())) {
      // One that the leader has sent replaces the whole log.
      const auto own = entries.find(snapshot.index());
      const bool is_own = own != entries.end() && own->second.term() == snapshot.term();
      if (snapshot.index() > applied_index && !is_own) entries.clear();
      last_term = std::max(last_term, snapshot.term());
    }
  }

  uint64_t applied_index = 0, committed_index = 0, last_term = 0;
  std::map<uint64_t, api::WalEntry> entries;
};

bool holds(const StoredKeys& stored, const api::Compare& compare) {
  const auto found = stored.keys.find(compare.key());
  const bool exists = found != stored.keys.end();
  if (compare.target() == compare.VALUE) return exists && found->second.bytes == compare.value();
  return (exists ? found->second.revision : 0) == compare.mod_revision();
}

// The log also has the transactions whose conditions failed, such as a deposed sequencer's.
void apply(StoredKeys& stored, const api::TxnRequest& request) {
  const bool succeeds = std::ranges::all_of(
      request.compare(), [&](const api::Compare& compare) { return holds(stored, compare); });
  auto& keys = stored.keys;
  const int64_t next = stored.revision + 1;
  for (const api::Operation& operation : succeeds ? request.success() : request.failure()) {
    if (operation.has_put()) {
      keys[operation.put().key()] = {operation.put().value(), next};
      stored.revision = next;
    }
    if (!operation.has_erase()) continue;
    const api::Delete& erase = operation.erase();
    const std::string end = std::max(erase.range_end(), erase.key() + '\0');
    const auto from = keys.lower_bound(erase.key()), to = keys.lower_bound(end);
    if (from != to) stored.revision = next;
    keys.erase(from, to);
  }
}

}  // namespace

Result<StoredKeys> read_stored_keys(const std::string& folder) {
  auto database = read_newest_database(folder + "/member/snap");
  AHEAD_TRY(database);
  StoredKeys& stored = database->stored;
  const std::string logs = folder + "/member/wal/";
  auto names = list_folder(logs);
  AHEAD_TRY(names);
  // etcd prepares the next file as "N.tmp", and a hard link to it keeps that name.
  std::erase_if(*names, [](const std::string& name) {
    return !name.ends_with(".wal") && !name.ends_with(".tmp");
  });
  std::ranges::sort(
      *names, {}, [](const std::string& name) { return std::pair(name.ends_with(".tmp"), name); });
  Tail tail(database->applied_index);
  for (const std::string& name : *names) {
    AHEAD_TRY(read_wal_file(logs + name, std::bind_front(&Tail::take, &tail)));
    if (struct stat file{}; ::stat((logs + name).c_str(), &file) == 0)
      stored.last_written = std::max(stored.last_written, file.st_mtime);
  }
  stored.raft_term = tail.last_term;
  stored.committed_revision = stored.revision;
  for (uint64_t next = tail.applied_index + 1; const auto& [index, entry] : tail.entries) {
    if (index != next++) return Error{EIO, concat(logs, " lacks entry ", next - 1)};
    if (api::WalRequest request; entry.type() == 0 && request.ParseFromString(entry.data()))
      apply(stored, request.txn());
    if (index <= tail.committed_index) stored.committed_revision = stored.revision;
  }
  return std::move(stored);
}

}  // namespace ahead::server::etcd

#include "server/cluster/log_recovery.h"

#include <unistd.h>

#include <filesystem>
#include <iomanip>

#include "base/durable.h"
#include "base/fd.h"
#include "server/cluster/checksum.h"
#include "server/cluster/etcd/process.h"
#include "server/cluster/etcd/stored_keys.h"
#include "server/cluster/etcd_log.h"
#include "server/cluster/incarnation_file.h"
#include "server/cluster/log_links.h"
#include "server/cluster/records.h"

namespace ahead::server::cluster {
namespace {

constexpr char kRecoveryFile[] = "/recovery";  // in the store's folder

bool exists(const std::string& path) { return ::access(path.c_str(), F_OK) == 0; }

// One volume's part of a stopped member's keys: see etcd_log.h.
struct OldLog {
  Founding founding;
  Head head;
  std::vector<LogRecord> records;  // that are sound
  Position committed = 0;          // as far as this member knew
  bool has_unconfirmed_sequencer = false;
};

// ENOENT if there is no such log.
Result<OldLog> find_log(const etcd::StoredKeys& stored, const std::string& prefix) {
  const auto& keys = stored.keys;
  const auto head = keys.find(prefix + "head"), sequencer = keys.find(prefix + "sequencer");
  if (head == keys.end() || sequencer == keys.end()) return Error{ENOENT, "there is no log"};
  OldLog log;
  AHEAD_TRY(assign(log.head, decode_checksummed<Head>(head->second.bytes, "its head")));
  if (const auto key = keys.find(prefix + "founding"); key != keys.end())
    AHEAD_TRY(assign(log.founding, decode_checksummed<Founding>(key->second.bytes, "its start")));
  log.committed = log.head.position;
  log.has_unconfirmed_sequencer = sequencer->second.revision > stored.committed_revision;
  for (auto key = keys.lower_bound(prefix + "log/");
       key != keys.end() && key->first.starts_with(prefix + "log/"); ++key) {
    auto record = decode_checksummed<LogRecord>(key->second.bytes, "a record");
    if (!record) continue;  // the gap shows, if the store needs it
    if (key->second.revision > stored.committed_revision)
      log.committed = std::min(log.committed, record->first - 1);
    log.records.push_back(std::move(*record));
  }
  return log;
}

bool belongs_to(const Store& store, const OldLog& log) {
  const LogPoint point = store.point();
  if (store.founding() != log.founding.id && point != log.founding.start) return false;
  if (point.position <= log.committed) return true;
  // The server may have read these entries from another member, in whose log a later sequencer has
  // replaced what this one ends with. They are the same if one sequencer wrote all of both.
  const auto terms = store.latest().get(lineage_key()).value_or(LineageRow{}).terms;
  return !log.has_unconfirmed_sequencer && !terms.empty() && terms.back().first <= log.committed;
}

Status save_recovery(const Store& store, const Recovery& recovery) {
  return replace_file(store.folder() + kRecoveryFile, encode_checksummed(recovery));
}

// Stops at the first entry that this disk lacks, with ENOENT if that is no sign of damage.
Status play(const OldLog& log, BlobLog& blobs, Store& store, Recovery& recovery) {
  auto record = std::ranges::find_if(
      log.records, [&](const LogRecord& one) { return one.end.position > store.applied(); });
  for (const auto first = record; store.applied() < log.head.position; ++record) {
    // As in EtcdLog::read(), only its neighbour can show that a record is in its place.
    const auto from = record == first ? record : record - 1;
    if (record == log.records.end() ||
        !are_in_sequence({from, record + 1}, std::min(store.applied(), from->end.position - 1),
                         log.head))
      return Error{EIO, concat("the log lacks entry ", store.applied() + 1)};
    // ENOENT if this server was not among the majority that held some blob of it.
    const auto entries = entries_of(*record, [&](const BlobName& name) { return blobs.get(name); });
    AHEAD_TRY(entries);
    if (record->end.position > log.committed && !std::exchange(recovery.has_unconfirmed, true))
      AHEAD_TRY(save_recovery(store, recovery));
    const Position next = store.applied() + 1;
    AHEAD_TRY(store.apply(next, std::span(*entries).subspan(next - record->first)));
  }
  return {};
}

Result<std::vector<std::string>> read(const OldLog& log, BlobLog& blobs, Position after) {
  const auto record = std::ranges::partition_point(
      log.records, [&](const LogRecord& one) { return one.end.position <= after; });
  if (record == log.records.end() || record->first > after + 1)
    return Error{ESTALE, concat("the log lacks entry ", after + 1)};
  auto entries = entries_of(*record, [&](const BlobName& name) { return blobs.get(name); });
  if (entries) entries->erase(entries->begin(), entries->begin() + (after + 1 - record->first));
  return entries;
}

Status recover_store(const std::string& folder, const std::string& blob_folder, const OldLog& log,
                     uint64_t raft_term, const VisitOldLog& visit) {
  const auto opened = Store::open(folder);
  AHEAD_TRY(opened);
  Store& store = **opened;
  const Position before = store.applied();
  if (!belongs_to(store, log)) {
    if (before < log.head.position) log_warning(folder, " does not go on in this disk's log");
    return {};
  }
  // An earlier try may have got part of the way.
  Recovery recovery{.founding = log.founding.id,
                    .raft_term = raft_term,
                    .has_unconfirmed = recovery_of(store).value_or(Recovery{}).has_unconfirmed};
  BlobLog blobs(blob_folder);
  const Status played = play(log, blobs, store, recovery);
  AHEAD_TRY(store.flush());
  recovery.is_whole = bool(played);
  AHEAD_TRY(save_recovery(store, recovery));
  log_info(folder, " has recovered ", store.applied() - before, " entries from the log, and has ",
           store.applied());
  if (visit) visit(store, [&](Position after) { return read(log, blobs, after); });
  if (played) return {};
  log_warning(
      folder, " lacks the last ", log.head.position - store.applied(),
      " entries that this server knew of, which may have been saved: ", played.error().message);
  return played.error().code == ENOENT ? Status() : played;
}

// Goes on after an error, and returns the first.
Status recover_stores(const std::string& data, const ClusterConfig& config,
                      const std::string& member, const std::string& own_blobs,
                      const VisitOldLog& visit = {}) {
  const auto stored = etcd::read_stored_keys(member);
  AHEAD_TRY(stored);
  Status outcome;
  const std::string& prefix = config.etcd_prefix;
  constexpr std::string_view kHead = "head";
  size_t logs = 0;
  for (const auto& [key, value] : stored->keys) {
    if (!key.starts_with(prefix) || !key.ends_with(kHead)) continue;
    const std::string name = key.substr(prefix.size(), key.size() - prefix.size() - kHead.size());
    const std::string folder = name.empty() ? data + "/" : concat(data, "/volumes/", name);
    const auto log = find_log(*stored, prefix + name);
    logs++;
    // The volume has moved away, or this server had yet to copy it.
    if (log && !exists(folder + "store") && (log->records.empty() || log->records[0].first > 1))
      continue;
    const std::string blobs = name.empty() ? own_blobs : folder + "cluster/parcels";
    const Status recovered =
        log ? recover_store(folder + "store", blobs, *log, stored->raft_term, visit) : log.error();
    if (!recovered && outcome)
      outcome = Error{recovered.error().code, concat(folder, "store: ", recovered.error().message)};
  }
  if (logs == 0) return Error{ENOENT, concat(member, " has no log under ", prefix)};
  tm parts{};
  log_warning("this disk's log ends at ",
              std::put_time(gmtime_r(&stored->last_written, &parts), "%FT%TZ"),
              ": what the group saved after that is missing, unless another founder has it");
  return outcome;
}

Status recover_from_links(const std::string& data, const ClusterConfig& config) {
  if (etcd::Process::has_state(linked_member(data)))
    return recover_stores(data, config, linked_member(data), linked_blobs(data));
  if (!exists(data + "/store/CURRENT")) return {};
  const auto store = Store::open_to_read(data + "/store");
  AHEAD_TRY(store);
  // It has not been a cluster's, or an earlier start has recovered its log.
  if ((*store)->founding() == FoundingId::none || recovery_of(**store)) return {};
  return Error{ENOENT, data + "/cluster/etcd has no log"};
}

Status found_again(const std::string& data, const ClusterConfig& config) {
  const std::string folder = data + "/cluster", word = concat(data, "/", kLogIsLostFile);
  const Status recovered = etcd::Process::has_state(folder + "/etcd")
                               ? recover_stores(data, config, folder + "/etcd", folder + "/parcels")
                               : recover_from_links(data, config);
  if (!recovered && !exists(word)) {
    return Error{recovered.error().code,
                 concat("cannot recover the last saved writes: ", recovered.error().message,
                        ". Are all its disks mounted? To go on without them, create the file '",
                        kLogIsLostFile, "' in ", data)};
  }
  if (!recovered) log_warning("going on without some of the log: ", recovered.error().message);
  // Its lock shows that no server is running here, and keeps one from starting.
  const auto store = Store::open(data + "/store");
  AHEAD_TRY(store);
  // A start that is interrupted from here on finds half a log, and must not stop for that.
  AHEAD_TRY(replace_file(word, ""));
  AHEAD_TRY(remove_tree(log_links(data)));
  AHEAD_TRY(empty_folder(folder));
  AHEAD_TRY(rename_path(concat(data, "/", kFoundAgainFile), concat(data, "/", kFoundFile)));
  return remove_tree(word);
}

}  // namespace

Status empty_folder(const std::string& folder) {
  const auto names = list_folder(folder);
  if (!names) return names.error().code == ENOENT ? Status() : names.error();
  for (const std::string& name : *names) {
    const std::string path = concat(folder, "/", name);
    if (name == "lost+found") continue;
    if (std::error_code ignored; std::filesystem::is_directory(path, ignored)) {
      AHEAD_TRY(empty_folder(path));
      if (!std::filesystem::is_symlink(path, ignored)) ::rmdir(path.c_str());
    } else if (::unlink(path.c_str()) != 0) {
      return system_error(path);
    }
  }
  return sync_path(folder);
}

Status play_old_logs(const std::string& data, const ClusterConfig& config,
                     const VisitOldLog& visit) {
  return recover_stores(data, config, data + "/cluster/etcd", data + "/cluster/parcels", visit);
}

Status prepare_new_founding(const std::string& data, const ClusterConfig& config) {
  if (exists(concat(data, "/", kFoundAgainFile))) return found_again(data, config);
  // The operator's word must not linger until some later founding.
  if (!exists(concat(data, "/", kFoundFile))) return remove_tree(concat(data, "/", kLogIsLostFile));
  if (etcd::Process::has_state(data + "/cluster/etcd")) return {};
  Report self{.id = config.id};
  AHEAD_TRY(IncarnationFile::recall(data + "/cluster/memory", self));
  if (self.mark > 0) return {};  // it ignores the file: see Node::start()
  if (const Status recovered = recover_from_links(data, config); !recovered) {
    log_warning(
        "unless this server was stopped cleanly, the last 10 s of saved writes may be "
        "missing: ",
        recovered.error().message);
  }
  return {};
}

std::optional<Recovery> recovery_of(const Store& store) {
  const auto bytes = read_file(store.folder() + kRecoveryFile);
  if (!bytes && bytes.error().code == ENOENT) return std::nullopt;
  const auto recovery = bytes ? decode_checksummed<Recovery>(*bytes, "") : bytes.error();
  if (!recovery) return Recovery{.founding = store.founding(), .has_unconfirmed = true};
  return recovery->founding == store.founding() ? std::optional(*recovery) : std::nullopt;
}

}  // namespace ahead::server::cluster

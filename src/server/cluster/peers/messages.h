// What servers, and an administrator's commands, ask of a server on its peer port.
#pragma once

#include <string>
#include <variant>

#include "server/cluster/peers/membership.h"
#include "server/cluster/peers/operator_messages.h"
#include "server/cluster/peers/site_messages.h"
#include "server/log/log.h"
#include "wire/protocol/cuts.h"
#include "wire/protocol/volumes.h"

namespace ahead::server::cluster {

// A server's disk carries a mark that only ever rises. Its peers remember the highest they saw.
struct Sighting {
  ServerId id = 0;
  uint64_t mark = 0;

  bool operator==(const Sighting&) const = default;
  AHEAD_FIELDS(id, mark)
};

// How a server is doing. Peers ask many times a second, which is also how they know it is alive.
// What became of a store when its own disk's log was played onto it: see log_recovery.h.
struct Recovery {
  FoundingId founding{};         // of that log
  uint64_t raft_term = 0;        // of the log's last entry
  bool is_whole = false;         // the store has all of that log
  bool has_unconfirmed = false;  // it has entries that the group may never have committed

  AHEAD_FIELDS(founding, raft_term, is_whole, has_unconfirmed)
};

// How far a server has got with copying its stores from the others.
struct Filling {
  uint64_t copied_bytes = 0;
  uint64_t all_bytes = 0;
  uint64_t bytes_per_second = 0;

  AHEAD_FIELDS(copied_bytes, all_bytes, bytes_per_second)
};

// Who calls it: see server/cluster/leadership_check.h.
struct RollCall {
  FoundingId founding{};
  Epoch epoch{};
  uint64_t membership_version = 0;

  bool operator==(const RollCall&) const = default;
  AHEAD_FIELDS(founding, epoch, membership_version)
};

struct Report {
  ServerId id = 0;
  std::string client_address;
  Membership membership;

  bool trusted = false;  // nothing suggests that its disk is empty or old
  bool founding = false;
  uint64_t mark = 0;
  std::vector<Sighting> sightings;

  uint64_t tip_term = 0;  // where its etcd member's log ended when the server started
  uint64_t tip_index = 0;
  bool admitted = false;  // its member may run, and does not keep failing

  bool member_made = false;
  uint64_t member = 0;  // its etcd member's id, while that runs and is not a learner
  bool votes = false;   // it has caught up, and is part of a working majority

  bool informed = false;   // it has read the epoch and the membership from etcd since it started
  Epoch epoch{};           // the newest that it knows of
  bool leading = false;    // it is the sequencer of that epoch
  ServerId sequencer = 0;  // whom it hears leading

  bool full = false;  // its disk, nearly
  bool store_open = false;
  Position head = 0;  // committed, as far as it knows
  Position applied = 0;
  Position released = 0;

  std::string trouble;  // what it waits for, if anything

  FormatVersion newest_version = kNewestVersion;  // of its program
  FormatVersion cluster_version = 0;              // as its store has it

  uint64_t disk_probes = 0;    // finished since it started: see disk_health.h
  bool lacks_volumes = false;  // it has yet to catch up with some other volume of its group
  // A lap ends once its stores of those have got as far as their logs reached when it began. So
  // after two more it has all that they hold now. 0 if there are no such volumes.
  uint64_t volume_laps = 0;

  // All the above is about the logs of this founding, and means nothing in another.
  FoundingId founding_id{};
  bool has_no_past = false;           // its disk was empty, and it has yet to hear of any founding
  std::optional<LogPoint> opened_at;  // where its store was, for a log that is to be founded on it
  uint64_t store_foundings = 0;       // that store's LineageRow::foundings

  Position copying_from = 0;         // the store that it is copying has at least so many entries
  bool has_full_volume = false;      // some other volume of its group lies on a nearly full disk
  bool has_spent_reserve = false;    // see Log::has_spent_reserve()
  bool has_hung_disk = false;        // no probe has finished for some seconds
  bool is_leaving = false;           // see AskReport::is_to_leave
  std::optional<Recovery> recovery;  // of its store, for a log that is to be founded on it

  std::optional<Position> kept_after;  // these two are from Log::keep_after()
  uint64_t kept_budget = 0;

  Time sync_time = 0;  // of its disk, lately: see disk_health.h

  std::optional<Filling> filling;       // of all its volumes
  std::optional<Time> since_roll_call;  // since it last answered one, or else since it started
  // It waits for silent servers only because they might know its disk to be old.
  bool asks_to_be_vouched_for = false;
  bool is_vouched_for = false;  // see Vouch

  // Whether its own disk has the whole share as of `position`, content included. One that votes may
  // not: its etcd member runs while it copies a store.
  bool holds(Position position) const {
    return store_open && applied >= position && !lacks_volumes;
  }

  uint64_t mark_of(ServerId server) const {
    const auto seen = std::ranges::find(sightings, server, &Sighting::id);
    return seen == sightings.end() ? 0 : seen->mark;
  }

  AHEAD_FIELDS(id, client_address, membership, trusted, founding, mark, sightings, tip_term,
               tip_index, admitted, member_made, member, votes, informed, epoch, leading, sequencer,
               full, store_open, head, applied, released, trouble, newest_version, cluster_version)
  AHEAD_ADDED_FIELDS(disk_probes, lacks_volumes, volume_laps, founding_id, has_no_past, opened_at,
                     store_foundings, copying_from, has_full_volume, has_spent_reserve,
                     has_hung_disk, is_leaving, recovery, kept_after, kept_budget, sync_time,
                     filling, since_roll_call, asks_to_be_vouched_for, is_vouched_for)
};

struct Nothing {
  AHEAD_FIELDS()
};

struct AskReport {
  using Answer = Report;
  // For a server that knows an older one. With an empty disk it knows only its configuration, and
  // all the peers that are named there may have been replaced.
  std::optional<Membership> membership;
  FoundingId founding_id{};  // of that
  // The server is about to be removed, so for a while it is to let nobody use its etcd member.
  bool is_to_leave = false;
  std::optional<RollCall> roll_call;

  AHEAD_FIELDS()
  AHEAD_ADDED_FIELDS(membership, founding_id, is_to_leave, roll_call)
};

// Only the sequencer answers, once it has confirmed that it is one: no server had applied more than
// this when the question arrived.
struct AskHead {
  using Answer = Position;

  AHEAD_FIELDS()
};

// A blob is part of the log that is too large for etcd. See server/cluster/blob_store.h.
struct BlobName {
  Position last = 0;  // it is needed until the log is trimmed this far
  std::array<uint64_t, 2> hash{};

  bool operator==(const BlobName&) const = default;
  AHEAD_FIELDS(last, hash)
};

// Answered once the blob is durable.
struct PutBlob {
  using Answer = Nothing;
  BlobName name;
  std::string_view bytes;

  AHEAD_FIELDS(name, bytes)
};

struct GetBlob {
  using Answer = std::string;
  BlobName name;

  AHEAD_FIELDS(name)
};

// These two are also values in etcd: see server/cluster/etcd_log.h.
struct Head {
  Position position = 0;
  uint64_t offset = 0;  // how many bytes the log has ever held

  bool operator==(const Head&) const = default;
  AHEAD_FIELDS(position, offset)
};

struct LogRecord {
  Position first = 0;
  Head end;
  // The encoded entries are either here, or cut up into blobs.
  std::string body;
  std::vector<BlobName> blobs;

  AHEAD_FIELDS(first, end, body, blobs)
};

// For the sequencer of that epoch: some of the records that it has committed, beginning with the
// entry that follows `after`. None if it does not remember that one.
struct GetRecords {
  using Answer = std::vector<LogRecord>;
  FoundingId founding{};
  Epoch epoch{};
  Position after = 0;

  AHEAD_FIELDS(founding, epoch, after)
};

// To mend a damaged one.
struct GetChunk {
  using Answer = std::string;
  Hash hash;

  AHEAD_FIELDS(hash)
};

// For a server that is copying another's packs, from version 13 on. A chunk that is missing or
// damaged is empty. The answer ends early if it would be much longer than a ReadSnapshot's.
struct GetChunks {
  using Answer = std::vector<std::string>;
  std::vector<Hash> hashes;

  AHEAD_FIELDS(hashes)
};

struct SnapshotFile {
  std::string path;  // within the store's folder
  uint64_t size = 0;

  bool operator==(const SnapshotFile&) const = default;
  AHEAD_FIELDS(path, size)
};

struct Snapshot {
  uint64_t lineage = 0;  // within one, tables of the same name are the same
  std::vector<SnapshotFile> files;

  AHEAD_FIELDS(lineage, files)
};

// Freezes the store's state for one borrower, in place of any that it had.
struct LendSnapshot {
  using Answer = Snapshot;
  ServerId borrower = 0;

  AHEAD_FIELDS(borrower)
};

struct ReadSnapshot {
  using Answer = std::string;
  ServerId borrower = 0;
  std::string path;
  uint64_t offset = 0;
  uint32_t length = 0;

  AHEAD_FIELDS(borrower, path, offset, length)
};

struct ReturnSnapshot {
  using Answer = Nothing;
  ServerId borrower = 0;

  AHEAD_FIELDS(borrower)
};

// Both of these are safe to repeat.
struct AddServer {
  using Answer = Membership;
  std::string address;
  ServerId least_id = 0;  // other groups have used those before it

  AHEAD_FIELDS(address)
  AHEAD_ADDED_FIELDS(least_id)
};

struct RemoveServer {
  using Answer = Membership;
  ServerId id = 0;
  bool is_foreign = false;  // it was in another group, so only its certificate is to be refused

  AHEAD_FIELDS(id)
  AHEAD_ADDED_FIELDS(is_foreign)
};

// The operator's word, as by kVouchFile. EINVAL unless the server asks for it.
struct Vouch {
  using Answer = Nothing;

  AHEAD_FIELDS()
};

// The rest go to control_address_of() a server, which even one without peers answers.

// Offers a table, which the server takes if it is newer than its own. The answer is the server's,
// or only its version if that is no newer than `known`.
struct ExchangeTables {
  using Answer = VolumeTable;
  uint64_t known = 0;
  std::optional<VolumeTable> offered;

  AHEAD_FIELDS(known, offered)
};

struct AskVolumes {
  using Answer = std::vector<VolumeStatus>;
  std::vector<VolumeId> to_wake;

  AHEAD_FIELDS()
  AHEAD_ADDED_FIELDS(to_wake)
};

// These three, and those that lend a snapshot or a chunk, are about one generation of one volume,
// whose name follows the control address.

// Only its sequencer answers, with the position of its last entry: see volumes/mover.h.
struct FreezeVolume {
  using Answer = Position;
  uint32_t number = 0;

  AHEAD_FIELDS(number)
};

// Only its sequencer answers, once the order is carried out.
struct ManageVolume {
  using Answer = Nothing;
  ManageVolumes order;

  AHEAD_FIELDS(order)
};

// Some of the entries that follow `after`, or none if the log has no more. ESTALE if the server
// no longer has them, or has gone back in time to before that point. EAGAIN if it is behind.
struct GetEntries {
  using Answer = std::vector<std::string>;
  Position after = 0;
  std::optional<TermId> term;  // of the entry at `after`; an older release does not say

  AHEAD_FIELDS(after)
  AHEAD_ADDED_FIELDS(term)
};

// Of a volume's data folder, its peers' route and its keys in etcd.
inline std::string name_of(VolumeId volume, uint32_t generation) {
  return "volume-" + std::to_string(static_cast<uint32_t>(volume)) + "-" +
         std::to_string(generation);
}

// From version 8. Only its sequencer answers, with its ghost of a folder above it, or with a blank
// if it has none. EAGAIN while the volume has no root. For a folder of its own it answers with
// that, and from version 9 so does the root volume.
struct AskGhost {
  using Answer = UpdateGhost;  // the last that it has taken
  Ino folder{};
  Ino child{};  // if this is set, only UpdateGhost::lacks_child is wanted

  AHEAD_FIELDS(folder)
  AHEAD_ADDED_FIELDS(child)
};

// The next three go to a control address with no name, from kCutVersion on. See volumes/cutter.h.

// The server takes a cut of these volumes, whichever groups they are on. It may take some seconds.
struct TakeCut {
  using Answer = Cut;
  std::vector<VolumeId> volumes;
  // Otherwise it takes no snapshot unless every volume has paused, and all get an error.
  bool accepts_gaps = false;
  SnapshotsAtCut snapshots;

  AHEAD_FIELDS(volumes, accepts_gaps, snapshots)
};

// Pauses the server's sequencers of these volumes. It answers once all have, or after `within`.
struct PauseVolumes {
  using Answer = std::vector<VolumeAtCut>;  // without points; one that is left out has not paused
  PauseId pause{};
  std::vector<VolumeId> volumes;
  Time within = 0;

  AHEAD_FIELDS(pause, volumes, within)
};

// Lets them go on. The answer is about `in_cut` only, and comes once their points are saved.
struct ReleaseVolumes {
  using Answer = std::vector<VolumeAtCut>;
  PauseId pause{};
  std::vector<VolumeId> in_cut;  // the caller had heard that these were paused
  std::vector<VolumeId> others;
  SnapshotsAtCut snapshots;

  AHEAD_FIELDS(pause, in_cut, others, snapshots)
};

using PeerRequest =
    std::variant<AskReport, PutBlob, GetBlob, GetChunk, LendSnapshot, ReadSnapshot, ReturnSnapshot,
                 AddServer, RemoveServer, AskHead, ExchangeTables, AskVolumes, FreezeVolume,
                 GetEntries, ManageVolume, AskGhost, TakeCut, PauseVolumes, ReleaseVolumes, AskSite,
                 AskCut, GetLog, TellCuts, FreezeStandby, PromoteStandby, CloseSite, HaltSite,
                 GetRecords, GetPaths, GetRowsAtCut, DrillStandby, AskSlumbers, AskClients,
                 AskLocks, GetChunks, Vouch>;

struct PeerCall {
  FormatVersion version = kNewestVersion;  // the caller's
  uint64_t id = 0;
  PeerRequest request;

  AHEAD_FIELDS(version, id, request)
};

struct PeerReply {
  uint64_t id = 0;
  int32_t error = 0;
  std::string body;  // the encoded Answer, or the error's message

  AHEAD_FIELDS(id, error, body)
};

}  // namespace ahead::server::cluster

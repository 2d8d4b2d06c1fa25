// A stream is one ordered journal: a job's, or one caller's on the mount. Its batches are
// pipelined, and each passes whole or not at all, with no other stream's steps in between.
#pragma once

#include <string>
#include <vector>

#include "fs/date.h"
#include "fs/volume.h"
#include "wire/protocol/codec.h"
#include "wire/protocol/folder_stamps.h"
#include "wire/protocol/lineage.h"

namespace ahead::inline wire {

// Random, and new each time a client starts.
enum class SessionId : uint64_t {};

// Taken from the client's leased range, like an inode number.
enum class StreamId : uint64_t {};

// The root volume's word that a range of kLeaseInos numbers is this user's.
struct SignedLease {
  uint64_t first = 0;
  uint64_t signature = 0;

  AHEAD_FIELDS(first, signature)
};

// The times that a stream's mutations were given in place of their own. What follows from them must
// be later still, in whichever volume it is: see server/sequencer/timestamps.h.
struct TimeFloor {
  Time first_proposed = 0;
  Time last_given = 0;
  std::vector<uint32_t> authors;

  AHEAD_FIELDS(first_proposed, last_given, authors)
};

// A stream whose locks in another volume a batch counts on.
struct ForeignGuard {
  VolumeId volume{};
  StreamId stream{};

  AHEAD_FIELDS(volume, stream)
};

// What ties a batch to its stream's work in other volumes: see client/link/batch_router.h.
struct Crossing {
  uint32_t attempt = 0;  // rises whenever the stream's unanswered batches are all sent again
  // The batch is skipped unless this one passed, in that volume and in the same attempt.
  uint64_t follows = 0;
  VolumeId follows_in{};
  std::vector<ForeignGuard> guards;
  std::optional<TimeFloor> floor;

  AHEAD_FIELDS(attempt, follows, follows_in, guards, floor)
};

// A read that was no guess: see server/sequencer/timestamps.h.
struct PastRead {
  // In place of a name: the folder's own attributes. An older server takes it for a name.
  static constexpr std::string_view kStatus = ".";

  Ino ino{};
  std::string name;  // in the folder `ino`; if empty, the file's content or the folder's listing
  Time time = 0;

  AHEAD_FIELDS(ino, name, time)
};

// The user's groups, as a job knew them when it judged rights by them. A server ignores this: see
// client/daemon/group_history.h.
struct AssumedGroups {
  uint64_t generation = 0;
  // Those that the job has tried to give to a file. The first few are listed, and each of the rest
  // has its bit_of_group().
  uint64_t more_named = 0;
  std::vector<uint32_t> named;

  AHEAD_FIELDS(generation, more_named)
  AHEAD_ADDED_FIELDS(named)
};

// So that a client which is cut off knows when a change that it has sent can do no more harm.
struct Expiry {
  // By the steady clock of the batch's sequencer. Any other sequencer takes it to have passed.
  Date date;
  // If there is such a file, the batch does not expire while its content has this version, or is as
  // the stream's last batch left it. It then lands on top of nobody else's change.
  Ino file{};
  Version content_version = 0;

  AHEAD_FIELDS(date, file, content_version)
};

// What the maker of a step knew of an inode that the step changes.
struct KnownVersion {
  uint32_t step = 0;
  Ino ino{};
  Version version = 0;

  auto operator<=>(const KnownVersion&) const = default;

  AHEAD_FIELDS(step, ino, version)
};

// A job that outlasts its daemon goes on with a new stream, of another session. This keeps the
// sequencer from taking the job's own past for a colleague's: see server/sequencer/timestamps.h.
struct Succession {
  StreamId first_stream{};  // under which all the job's reads are noted
  // The rest is given only while changes that were made under the last daemon may be unsaved.
  StreamId former_stream{};
  SessionId former_session{};
  std::vector<SignedLease> former_leases;  // from which that daemon numbered the job's inodes
  // Nobody reads under that session's read leases any more, and Batch::leased_reads includes what
  // others have read under them.
  bool has_former_reads = false;

  AHEAD_FIELDS(first_stream, former_stream, former_session, former_leases, has_former_reads)
};

struct Batch {
  static constexpr uint32_t kEveryGroup = UINT32_MAX;

  uint32_t attempt() const { return crossing ? crossing->attempt : 0; }
  // Doubts about groups need each file's group.
  bool may_use_stamps() const { return doubted_groups.empty(); }
  bool has_stamps() const { return stamps && stamps->folders.size() <= kMaxStampsPerBatch; }

  StreamId stream{};
  // Rises within the stream. Sent again after a reconnect, a batch keeps its id and applies once.
  uint64_t id = 0;
  // The batch is skipped unless this one passed. 0: the client knows that its predecessor did.
  uint64_t after = 0;
  std::string steps;  // see wire/protocol/steps.h
  // Other streams whose locks it counts on. If one has been fenced or has ended, it is fenced too.
  std::vector<StreamId> guards;
  // Those that hold its stream's and its new inodes' numbers. The root volume needs none.
  std::vector<SignedLease> leases;
  // The batch passes only if its first `dated_steps` may be taken to have happened at this date,
  // which is no later than the job made them: see server/sequencer/backdating.h.
  std::optional<Date> date;
  uint32_t dated_steps = 0;
  std::optional<Crossing> crossing;
  // What it changes, and other programs on its client have lately read under a read lease.
  std::vector<PastRead> leased_reads;
  // If it passes, please keep its guesses true for this long: see server/sequencer/reservations.h.
  Time hold = 0;
  std::optional<Expiry> expires;  // it then fails with Conflict::kExpired
  std::optional<AssumedGroups> assumed_groups;
  // The user has joined or left these since the steps were made; in rising order. A guess of the
  // access or attributes of an inode of such a group is wrong, whatever its version.
  std::vector<uint32_t> doubted_groups;
  // What the client has seen of each other volume that it guesses about, as in a Hello. One whose
  // history lacks that counts as unreachable, since its versions mean other things by now.
  std::vector<VolumePoint> seen;
  // Its makers were alive at this date. It fails with Conflict::kOvertaken if it would overwrite
  // what another stream has changed since, as that may have been done because they were seen to be
  // dead.
  std::optional<Date> alive_at;
  // Its writes have returned to their program, before the client heard that the disks were full.
  bool has_returned = false;
  // Its sender gives it a new `alive_at` each time. So it is deferred if it has been overtaken, and
  // others must then let it pass: see server/sequencer/change_turns.h.
  bool waits_for_turn = false;
  // For an `alive_at` that the sequencer cannot judge, as after a failover. A step is not overtaken
  // if it finds these versions. In rising order.
  std::vector<KnownVersion> known_versions;
  std::optional<FolderStamps> stamps;  // a server may ignore them
  std::optional<Succession> succession;

  AHEAD_FIELDS(stream, id, after, steps, guards)
  AHEAD_ADDED_FIELDS(leases, date, dated_steps, crossing, leased_reads, hold, expires,
                     assumed_groups, doubted_groups, seen, alive_at, has_returned, waits_for_turn,
                     known_versions, stamps, succession)
};

inline Batch without_steps(const Batch& batch) {
  return {batch.stream,         batch.id,
          batch.after,          {},
          batch.guards,         batch.leases,
          batch.date,           batch.dated_steps,
          batch.crossing,       batch.leased_reads,
          batch.hold,           batch.expires,
          batch.assumed_groups, batch.doubted_groups,
          batch.seen,           batch.alive_at,
          batch.has_returned,   batch.waits_for_turn,
          batch.known_versions, batch.stamps,
          batch.succession};
}

// A step that the server would not accept.
struct Conflict {
  // Two errors of a dated batch that has nothing else wrong with it. With the first, another stream
  // could tell that the step did not happen at the date. With the second, the sequencer cannot say
  // as yet, or not of that date. Either way the batch may pass with a later one.
  static constexpr int32_t kLate = ETIME, kTooEarly = ETIMEDOUT;
  static constexpr int32_t kExpired = EKEYEXPIRED;    // see Batch::expires
  static constexpr int32_t kOvertaken = EKEYREVOKED;  // see Batch::alive_at

  bool is_about_date() const { return error == kLate || error == kTooEarly || error == kOvertaken; }

  uint32_t step = 0;  // its index in the batch
  int32_t error = 0;  // a mutation's errno (EAGAIN for a lock that is taken); 0 for a wrong guess
  uint32_t changed_by = 0;  // for a wrong guess, the uid that last changed the inode, if known

  AHEAD_FIELDS(step, error, changed_by)
};

struct Verdict {
  enum class Outcome : uint8_t { passed, failed, skipped };

  bool has_expired() const {
    return !conflicts.empty() && conflicts.front().error == Conflict::kExpired;
  }
  bool was_overtaken() const {
    return !conflicts.empty() && conflicts.front().error == Conflict::kOvertaken;
  }

  StreamId stream{};
  uint64_t id = 0;
  Outcome outcome{};
  // Failed: every wrong guess, up to and including the first refused mutation if there is one.
  std::vector<Conflict> conflicts;
  // Passed: each inode that the batch touched, as it left them or newer.
  std::vector<Inode> inodes;
  // Passed: where each append ended, in order.
  std::vector<uint64_t> append_ends;
  // If it had mutations and a quota applies: how many more bytes that allows. It is a hint, by
  // which a client knows when a write may fail.
  std::optional<uint64_t> room;
  std::optional<Date> clock;  // the sequencer's, if it can backdate
  Time held = 0;              // passed: how much of Batch::hold was granted

  AHEAD_ADDED_FIELDS(room, clock, held)
};

void fields_of(MaybeConst<Verdict> auto& v, auto& visit) {
  visit(v.stream, v.id, v.outcome, v.conflicts, v.inodes, v.append_ends);
  visit_signatures(v.inodes, visit);
}

}  // namespace ahead::inline wire

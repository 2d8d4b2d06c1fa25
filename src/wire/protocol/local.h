// What a job's supervisor and the client daemon say to each other, over the Unix socket in the
// client's folder. Each message is a 32-bit little-endian length, then an encoded ToDaemon or
// ToJob.
//
// The mount's line in /proc/self/mountinfo has the type kMountType, and the client's folder as its
// source, so that a job finds its daemon without a round trip.
#pragma once

#include <algorithm>
#include <span>
#include <string>
#include <variant>

#include "wire/protocol/batch.h"
#include "wire/protocol/by_inode.h"
#include "wire/protocol/messages.h"
#include "wire/protocol/status.h"

namespace ahead::inline wire {

inline constexpr char kMountType[] = "fuse.aheadfs";
inline constexpr char kSocketName[] = "socket";
// A job reads its daemon's memory, so the two must match exactly; nothing is negotiated here. These
// messages carry the servers' batches and verdicts, so their version is part of this one.
inline constexpr uint32_t kLocalProtocolVersion = 101 * kNewestVersion + 5;
// A running job outlasts an upgrade that leaves the daemon's memory laid out as it was.
constexpr bool has_our_layout(uint32_t version) {
  return version <= kLocalProtocolVersion && version % 101 == kLocalProtocolVersion % 101;
}
// As AssumedGroups::generation: one that an earlier daemon counted.
inline constexpr uint64_t kUnknownGroups = UINT64_MAX;

// The first message. Answered at once, from what the daemon knows.
struct JobHello {
  uint32_t version = kLocalProtocolVersion;
  std::string folder;   // where the job starts, relative to the mount
  std::string command;  // for `ahead status`, and as a key for what to prefetch
  // The job had this from an earlier daemon: see run/supervisor/rejoin.h. A Batch of that stream is
  // one that has been saved, and is sent only for its verdict.
  std::optional<StreamId> former_stream;
  bool is_patient = false;  // it waits for the servers beyond the client's `patience`
  // Its batches may be answered as skipped, because the first needs a volume that is down.
  bool takes_batches_back = false;
  StreamId first_stream{};  // as in the Succession of its batches

  AHEAD_FIELDS(version, folder, command)
  AHEAD_ADDED_FIELDS(former_stream, is_patient, takes_batches_back, first_stream)
};

// Inode numbers for the job alone. One follows the welcome, and one answers each MoreInos.
struct InoRange {
  uint64_t first = 0;
  uint64_t count = 0;
  uint64_t lease_signature = 0;  // for Succession::former_leases

  AHEAD_FIELDS(first, count)
  AHEAD_ADDED_FIELDS(lease_signature)
};

struct MoreInos {
  AHEAD_FIELDS()
};

// Before it comes an empty message that carries a descriptor of the cache's index. A path through
// /proc would not do, since a job in another user or pid namespace cannot follow one.
struct JobWelcome {
  StreamId stream{};  // its locks are released when the job's socket closes
  Identity user;
  std::string segments_folder;  // holds each ChunkPlace's segment, named by its decimal number
  Time clock_offset = 0;        // add to this machine's clock; 0 unless the skew is certain
  Time round_trip = 0;
  std::optional<Space> space;                // as of an earlier job
  std::vector<std::string> private_folders;  // from the client's configuration
  std::vector<std::string> plain_programs;   // from the client's configuration
  uint64_t user_namespace = 0;               // the daemon's, whose numbers the share's owners have
  std::optional<Date> clock;                 // the sequencer's shows at least this
  // If not 0, a second descriptor has come, of the LeaseUses, and this is the job's LeaseReader.
  uint16_t lease_reader = 0;
  Time boot_time = 0;  // the daemon's, which a job in another time namespace does not share
  uint64_t groups_generation = 0;           // of `user`: see AssumedGroups
  bool unused_1 = false, unused_2 = false;  // they keep the later members' tags
  bool has_no_holds = false;  // the clock may stand still, so no hold could be trusted
  // If not 0, a last descriptor has come, of the exit file: see wire/local/exit_hold.h.
  uint64_t exit_ticket = 0;
  ClusterId cluster{};
  bool has_gone_back = false;  // some volume has lost changes that an earlier daemon had seen
  bool private_tmp = false, shares_java_counters = false;  // from the client's configuration
  SessionId session{};                                     // the daemon's

  AHEAD_FIELDS(stream, user, segments_folder, clock_offset, round_trip, space, private_folders,
               plain_programs, user_namespace, clock, lease_reader, boot_time)
  AHEAD_ADDED_FIELDS(groups_generation, unused_1, unused_2, exit_ticket, cluster, has_gone_back,
                     has_no_holds, private_tmp, shares_java_counters, session)
};

// The job has a guarded $TMPDIR at this place: see wire/local/temp_folder.h. If it leaves it so,
// the daemon opens it before the servers forget the job's stream.
struct GuardedFolder {
  std::string place;

  AHEAD_FIELDS(place)
};

// A process found nothing in the cache, and waits until Supplied says that it is there.
struct Want {
  enum class Kind : uint8_t {
    inode,
    name,     // `name` in the folder `ino`, with the inode that it leads to
    listing,  // every name in the folder `ino`, at `version` or later
    content,  // the chunks on the way to these bytes of the file whose root is `root`; if the file
              // has changed and those are gone, its new inode instead, and see fs/successors.h
    xattrs,   // the inode and its extended attributes: see fs/cached_xattrs.h
  };

  uint64_t id = 0;
  Kind kind{};
  bool fresh = false;  // ask the server after this arrives, whatever is cached
  Ino ino{};
  std::string name;
  Version version = 0;
  Hash root;
  uint64_t size = 0;  // of the file with that root
  uint64_t offset = 0;
  uint64_t length = 0;
  std::string rest;  // what follows `name` in the path, as "b/c", to be fetched in the same trip

  AHEAD_FIELDS(id, kind, fresh, ino, name, version, root, size, offset, length, rest)
};

struct Supplied {
  uint64_t id = 0;
  int32_t error = 0;  // ESTALE for no such inode, EACCES, or ENOSPC for a full cache disk

  AHEAD_FIELDS(id, error)
};

// F_GETLK, for an owner within the job's stream.
struct AskLock {
  uint64_t id = 0;
  TestLock test;

  AHEAD_FIELDS(id, test)
};

struct LockReport {
  uint64_t id = 0;
  int32_t error = 0;
  std::optional<Lock> conflict;

  AHEAD_FIELDS(id, error, conflict)
};

// The job's share of the client's cap on unconfirmed state. It changes as jobs come and go.
struct UndoShare {
  uint64_t bytes = 0;

  AHEAD_FIELDS(bytes)
};

// Asks for a LinkReport, which the daemon also sends whenever `trouble` changes.
struct AskLink {
  bool is_final = false;  // the job's command has ended
  // The job holds a batch back for that volume, and its next one is an empty one to be sent there.
  std::optional<VolumeId> probed;

  AHEAD_FIELDS()
  AHEAD_ADDED_FIELDS(is_final, probed)
};

struct LinkReport {
  Time round_trip = 0;
  uint64_t bytes_sent = 0;  // on the wire, by the whole client, since the job's hello
  uint64_t bytes_received = 0;
  std::string trouble;             // why the servers do not answer; empty while they do
  std::optional<Space> space;      // if the servers have told of it since the last report
  Time clock_offset = 0;           // as in JobWelcome
  Identity user;                   // likewise
  uint64_t groups_generation = 0;  // likewise
  bool is_final = false;           // as its AskLink was
  // Writes on the plain mount that were lost, which only a `close` has heard of: an errno, and the
  // processes that closed, with their ancestors below the job. Each is as it numbers itself.
  int32_t loss = 0;
  std::vector<uint32_t> losers;
  // The job counts on a lock of the mount's, which would end with this daemon.
  bool is_under_lock = false;
  // No batch or question of this job waits for the servers that `trouble` is with.
  bool is_spared = false;
  std::vector<VolumeId> down_alone;  // empty if all volumes are down

  AHEAD_FIELDS(round_trip, bytes_sent, bytes_received, trouble, space, clock_offset, user)
  AHEAD_ADDED_FIELDS(is_final, loss, losers, groups_generation, is_under_lock, is_spared,
                     down_alone)
};

// The job cannot go on, as when no server has answered for too long.
struct JobRefused {
  std::string reason;
  bool has_lost_locks = false;  // and none of its unanswered batches has been saved

  AHEAD_FIELDS(reason)
  AHEAD_ADDED_FIELDS(has_lost_locks)
};

// For a command that speaks to the servers as the daemon's user, such as `ahead quota`. It gets
// each Reply, and the cache takes nothing from them. If the connection is lost, the answer starts
// again.
struct AskServers {
  Request::Question question;

  AHEAD_FIELDS(question)
};

// All that the job's processes have open or mapped, which the servers must keep even if it is
// removed. It replaces the last one. Unanswered.
struct OpenFiles {
  std::vector<Ino> inos;
  // A file that the job has closed may be open again after a rollback. The first of these says that
  // all which the job had done at the last message with the second is confirmed, and was not
  // undone.
  bool is_saved_up_to_mark = false, is_mark = false;
  uint32_t only_read = 0;     // so many at the end of `inos` are not open for writing
  bool has_rejoined = false;  // just now, so it may have written through an earlier daemon

  std::span<const Ino> writable() const {
    return std::span(inos).first(inos.size() - std::min<size_t>(only_read, inos.size()));
  }

  AHEAD_FIELDS(inos)
  AHEAD_ADDED_FIELDS(is_saved_up_to_mark, is_mark, only_read, has_rejoined)
};

// What a job has of an earlier daemon's cache, and the servers may ask for.
struct KeptHandle {
  SignedHandle handle;
  Ino home{};  // a folder that it was in, if that is known

  AHEAD_FIELDS(handle, home)
};

// The job may have seen later versions of these than the cache has. Unanswered.
struct OutdatedInodes {
  std::vector<Ino> inos;
  std::vector<KeptHandle> handles;     // that the cache lacks
  std::vector<InodeVersions> folders;  // as the job has seen them; the cache's names may be older

  AHEAD_FIELDS(inos)
  AHEAD_ADDED_FIELDS(handles, folders)
};

// Every Batch gets one Verdict, in order, across reconnects and failovers. By the time the job has
// it, the cache shows a passed batch's names, inodes and bytes, and no longer shows the facts that
// a failed batch was wrong about.
using ToDaemon =
    std::variant<JobHello, Batch, Want, MoreInos, AskLink, JobReport, AskStatus, Warm, AskLock,
                 AskServers, OpenFiles, GuardedFolder, AskWarnings, Mark, OutdatedInodes>;
using ToJob =
    std::variant<JobWelcome, Verdict, Supplied, InoRange, LinkReport, JobRefused, ClientStatus,
                 WarmProgress, LockReport, UndoShare, Reply, Warning, WarningEnd>;

}  // namespace ahead::inline wire

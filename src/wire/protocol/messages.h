// What a client and a server say to each other: each frame is one encoded ToServer or ToClient.
// docs/internals/protocol.md explains the rules.
#pragma once

#include <string>
#include <variant>
#include <vector>

#include "wire/protocol/batch.h"
#include "wire/protocol/facts.h"
#include "wire/protocol/requests.h"
#include "wire/protocol/spanning.h"
#include "wire/protocol/version.h"
#include "wire/protocol/warnings.h"

namespace ahead::inline wire {

// Random, and new for each cluster, a restored one too. Drop a cache that came from another.
enum class ClusterId : uint64_t {};

// The first message but for Pings, which any server answers. Send no others until the Welcome.
struct Hello {
  FormatVersion version = kNewestVersion;
  SessionId session{};
  // Rises with each attempt. It closes the earlier ones, whose late batches so never apply.
  uint64_t connection = 0;
  FormatVersion oldest_version = 0;  // that the client can work with
  // How far an earlier sequencer's clock was ahead of this one's. The client's mutations may still
  // carry times by that clock.
  Time setback = 0;
  LogPoints seen;  // all that the client knows of the volume comes from these
  // How far the share's time of day is ahead of this server's own clock, if that is far.
  Time share_clock_ahead = 0;

  AHEAD_FIELDS(version, session, connection)
  AHEAD_ADDED_FIELDS(oldest_version, setback, seen, share_clock_ahead)
};

// Only the sequencer welcomes, and it closes its connections when it ceases to be one. What a
// session was watching is forgotten when its connection closes.
struct Welcome {
  ClusterId cluster{};
  uint64_t epoch = 0;  // a later sequencer has a higher one
  Identity user;
  Time now = 0;
  Inode root;             // of the volume; only its number, if the user cannot reach it
  Time lock_lease = 0;    // a session that is silent for this long loses its locks
  Time orphan_grace = 0;  // a removed inode lasts this long after the latest KeepOpen
  // If not 0, it has this many connections: please take fetches and the change stream elsewhere.
  uint32_t crowd = 0;
  // The lower of the client's version and the cluster's. Neither side sends anything newer.
  FormatVersion version = 0;
  std::optional<Date> clock;  // as in a Verdict
  // Here and in other answers: what it tells depends on no later entry.
  std::optional<LogPoint> point;
  // The volume's history lacks something that the Hello had seen. All that the client knows of the
  // volume is then void, since its versions may have been given to other changes.
  bool has_gone_back = false;

  AHEAD_FIELDS(cluster, epoch, user, now, root, lock_lease, orphan_grace, crowd, version)
  AHEAD_ADDED_FIELDS(clock, point, has_gone_back)
};

// The last message of a connection, in place of a Welcome or later.
struct Refusal {
  bool final = false;                // trying again will not help, as with another protocol version
  std::string reason;                // for a person
  std::string sequencer;             // "host:port" as the servers know it; empty if there is none
  std::vector<std::string> servers;  // every server's
  bool is_unknown_user = false;      // to this server's directory, at least for now
  bool is_barred = false;  // with that: its certificate keeps it out of this volume, for good

  AHEAD_FIELDS(final, reason, sequencer, servers)
  AHEAD_ADDED_FIELDS(is_unknown_user, is_barred)
};

// Answered at once, ahead of what waits for the log. Send one every few seconds.
struct Ping {
  Time sent = 0;
  bool wants_news = false;  // a follower is to answer it again if it becomes the sequencer
  SiteNumber site = 0;      // the latest that the client knows of
  std::string writ;         // that site's, if this server is of an earlier one: see Promotion
  bool lets_sleep = false;  // the sender has no need of the volume if it is asleep

  AHEAD_FIELDS(sent)
  AHEAD_ADDED_FIELDS(wants_news, site, writ, lets_sleep)
};

struct Pong {
  static constexpr char kNoSuchVolume[] = "it knows of no such volume";  // a `reason`

  Time sent = 0;  // the Ping's
  Time now = 0;
  // Clients find the sequencer by pinging every server, and say Hello only to one that claims it.
  uint64_t epoch = 0;     // as in its Welcome, which is never 0; 0 if it is not the sequencer
  std::string sequencer;  // otherwise, as in a Refusal
  std::string reason;     // why the cluster does not work, if this server knows
  // Not empty if this server does not hold the volume: those that it believes do.
  std::vector<std::string> elsewhere;
  std::string slow_congestion_control;    // what the server sends with, if it may not use BBR
  std::vector<uint32_t> retired_servers;  // see Tls::retire_servers
  bool will_tell = false;  // it grants the Ping's `wants_news`, and so need not be polled
  Time held = 0;           // in that second answer: how long ago the Ping came
  bool is_full = false;    // as in a Judgement
  // From the sequencer, once this connection has been welcomed: what its Welcome::version would be
  // now. It rises when the last server has been upgraded.
  FormatVersion version = 0;
  // From the sequencer: "host:port" of every server of its group, which may have been replaced.
  std::vector<std::string> members;
  std::optional<Promotion> promotion;  // if it is later than the Ping's site
  // Only while there is a standby: a complete cut has the volume's log up to here.
  std::optional<uint64_t> at_standby;
  // From the sequencer: nobody has used the volume for long, so please hang up unless you need it.
  bool is_idle = false;

  AHEAD_FIELDS(sent, now, epoch, sequencer, reason)
  AHEAD_ADDED_FIELDS(elsewhere, slow_congestion_control, retired_servers, will_tell, held, is_full,
                     version, members, promotion, at_standby, is_idle)
};

// Each Batch gets one Judgement, in its stream's order. Whenever it sends a batch, for the first
// time or again, the client must
//  - set `after` to 0 if it has heard that that batch passed (a pass without mutations is
//    remembered only by the connection), and
//  - not send it at all if it has heard that that batch failed or was skipped.
// Only one batch of a stream with `after` 0 may be awaiting a verdict that could be a pass.
struct Judgement {
  Verdict verdict;
  // Failed: a correction for each conflict, small contents included.
  // Passed: the Names::Kind::changes of each folder; Kind::some if it had been applied before.
  Facts facts;
  // The stream lost its locks while it was cut off. This batch and all later ones fail, ENOLCK.
  bool fenced = false;
  // Clients are queueing for the sequencer. A stream that fails should send little ahead.
  bool busy = false;
  // With Outcome::skipped: the batch could not be judged yet, and is to be sent again.
  bool deferred = false;
  uint32_t attempt = 0;  // the batch's
  // With Outcome::skipped: its guesses about this volume could not be checked.
  std::optional<VolumeId> unreachable;
  std::optional<TimeFloor> floor;  // if it passed, and its stream's times have had to be moved
  std::optional<LogPoint> point;
  std::vector<VolumePoint> foreign_points;  // for its facts about other volumes
  // How many of this connection's EndStreams have taken effect for good. An older server does not
  // say.
  std::optional<uint64_t> endings;
  // By the root volume's sequencer, or 0. After a step of that clock, a client must not go on by
  // the old one once a change of its own has been given a time by the new.
  Time time_of_day = 0;
  // The volume's disks are nearly full, so every write is refused with ENOSPC. It is a hint.
  bool is_full = false;
  // Set by the client's Session: the sequencer may have judged this batch before.
  bool was_sent_again = false;

  AHEAD_FIELDS(verdict, facts, fenced, busy)
  AHEAD_ADDED_FIELDS(deferred, attempt, unreachable, floor, point, foreign_points, endings,
                     time_of_day, is_full)
};

// A block of a file that the user may read.
struct ChunkOrigin {
  Ino file{};
  uint64_t offset = 0;

  AHEAD_FIELDS(file, offset)
};

// Bytes that were cut out of a batch's steps: see wire/content/deduplicate.h.
struct Omission {
  uint64_t position = 0;  // in what is left
  Hash chunk;
  ChunkOrigin origin;

  AHEAD_FIELDS(position, chunk, origin)
};

// Counts as the whole batch if the server can restore it. If not it is skipped, and must be sent
// whole.
struct DeduplicatedBatch {
  Batch batch;
  std::vector<Omission> omissions;
  // Files that the batch truncates. What they hold before it serves as an origin for later batches,
  // until it has gone unused for kPinnedOriginSeconds. The oldest go beyond kMaxPinnedOrigins.
  std::vector<Ino> pins;

  AHEAD_FIELDS(batch, omissions, pins)
};

// Frees the stream's locks and its exactly-once record. None of its batches may be sent after it.
// Unanswered; a later Judgement says that it has taken effect.
struct EndStream {
  StreamId stream{};

  AHEAD_FIELDS(stream)
};

// Inodes that the client has open, in case they have been removed. Unanswered.
struct KeepOpen {
  std::vector<Ino> inos;

  AHEAD_FIELDS(inos)
};

// For inodes that have come back as `gone`, and the folders above them. Any server takes these, and
// they count for all later messages on that connection. Unanswered.
struct PresentHandles {
  std::vector<SignedHandle> handles;

  AHEAD_FIELDS(handles)
};

// Watches folders that the client has cached from earlier. Unanswered.
struct Watch {
  std::vector<Ino> folders;

  AHEAD_FIELDS(folders)
};

// Starts the change stream on this connection, to any server and with no need of a Hello. Answered
// with an empty Changes. A Hello starts it too.
struct Subscribe {
  ClusterId cluster{};
  SessionId session{};  // which does not hear of its own changes

  AHEAD_FIELDS(cluster, session)
};

// Ends it, and forgets what was watched. Unanswered.
struct Unsubscribe {
  AHEAD_FIELDS()
};

// What other sessions did to the watched folders and to the files in them, small contents
// included. Only a hint: no writer waits for it.
struct Changes {
  Facts facts;
  bool missed = false;  // the client was too slow, and some before this were dropped
  std::optional<LogPoint> point;
  std::vector<ClosedFile> closed;

  AHEAD_FIELDS(facts, missed)
  AHEAD_ADDED_FIELDS(point, closed)
};

// Answers one VolumeQuestion.
struct ToVolume {
  uint64_t question = 0;
  Time acknowledged = 0;  // the latest FromVolume::sent that has been heard on this connection
  // For CheckGuesses, `deferred` if an older writer is to go first. For AwaitBatch, only its
  // outcome and floor.
  Judgement judgement;

  AHEAD_FIELDS(question, acknowledged, judgement)
};

// Hello and Refusal keep their places and first fields in every version.
using ToServer = std::variant<Hello, Ping, Batch, EndStream, KeepOpen, Request, Watch,
                              DeduplicatedBatch, Subscribe, Unsubscribe, PresentHandles, FromVolume,
                              KeepLeases, AskWarnings, Mark, TellOfCloses>;
using ToClient = std::variant<Refusal, Welcome, Pong, Judgement, Reply, Changes, ToVolume,
                              LeaseNews, Warning, WarningEnd>;

}  // namespace ahead::inline wire

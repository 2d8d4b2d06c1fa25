// What a client and a server say to each other: each frame is one encoded ToServer or ToClient.
// docs/protocol.md explains the rules.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "protocol/batch.h"
#include "protocol/facts.h"

namespace ahead {

inline constexpr uint32_t kProtocolVersion = 3;

// Random, and new each time a client starts.
enum class SessionId : uint64_t {};
// Random, and new for each cluster, a restored one too. Drop a cache that came from another.
enum class ClusterId : uint64_t {};

// The first message but for Pings, which any server answers. Send no others until the Welcome.
struct Hello {
  uint32_t version = kProtocolVersion;
  SessionId session{};
  // Rises with each attempt. It closes the earlier ones, whose late batches so never apply.
  uint64_t connection = 0;

  AHEAD_FIELDS(version, session, connection)
};

// Only the sequencer welcomes, and it closes its connections when it ceases to be one. What a
// session was watching is forgotten when its connection closes.
struct Welcome {
  ClusterId cluster{};
  uint64_t epoch = 0;  // a later sequencer has a higher one
  Identity user;
  Time now = 0;
  Inode root;
  Time lock_lease = 0;    // a session that is silent for this long loses its locks
  Time orphan_grace = 0;  // a removed inode lasts this long after the latest KeepOpen
  bool crowded = false;   // please take fetches and the change stream from another server

  AHEAD_FIELDS(cluster, epoch, user, now, root, lock_lease, orphan_grace, crowded)
};

// The last message of a connection, in place of a Welcome or later.
struct Refusal {
  bool final = false;                // trying again will not help, as with another protocol version
  std::string reason;                // for a person
  std::string sequencer;             // "host:port" as the servers know it; empty if there is none
  std::vector<std::string> servers;  // every server's

  AHEAD_FIELDS(final, reason, sequencer, servers)
};

// Answered at once, ahead of what waits for the log. Send one every few seconds.
struct Ping {
  Time sent = 0;

  AHEAD_FIELDS(sent)
};

struct Pong {
  Time sent = 0;  // the Ping's
  Time now = 0;
  // Clients find the sequencer by pinging every server, and say Hello only to one that claims it.
  uint64_t epoch = 0;     // as in its Welcome, which is never 0; 0 if it is not the sequencer
  std::string sequencer;  // otherwise, as in a Refusal
  std::string reason;     // why the cluster does not work, if this server knows

  AHEAD_FIELDS(sent, now, epoch, sequencer, reason)
};

// Each Batch gets one Judgement, in the order sent. Whenever it sends a batch, for the first time
// or again, the client must
//  - set `after` to 0 if it has heard that that batch passed (a pass without mutations is
//    remembered only by the connection), and
//  - not send it at all if it has heard that that batch failed or was skipped.
// Only one batch of a stream with `after` 0 may be awaiting a verdict that could be a pass.
struct Judgement {
  Verdict verdict;
  // Failed: the truth about each objection, small contents included.
  // Passed: the Names::Kind::changes of each folder; Kind::some if it had been applied before.
  Facts facts;
  // The stream lost its locks while it was cut off. This batch and all later ones fail, ENOLCK.
  bool fenced = false;
  // Clients are queueing for the sequencer. A stream that fails should send little ahead.
  bool busy = false;

  AHEAD_FIELDS(verdict, facts, fenced, busy)
};

// Bytes that were cut out of a batch's steps: see content/abridge.h.
struct Omission {
  uint64_t position = 0;  // in what is left
  Hash chunk;
  Hash proof;

  AHEAD_FIELDS(position, chunk, proof)
};

// Counts as the whole batch if the server can restore it. If not it is skipped, and must be sent
// whole.
struct AbridgedBatch {
  Batch batch;
  std::vector<Omission> omissions;

  AHEAD_FIELDS(batch, omissions)
};

// Frees the stream's locks and its exactly-once record. None of its batches may be sent after it.
// Unanswered; a later Judgement shows that it has taken effect.
struct EndStream {
  StreamId stream{};

  AHEAD_FIELDS(stream)
};

// Inodes that the client has open, in case they have been removed. Unanswered.
struct KeepOpen {
  std::vector<Ino> inos;

  AHEAD_FIELDS(inos)
};

// Below, `content_up_to` asks for the whole content of each readable file that is no larger.
// A symlink's target always comes with its inode.

// Those that are missing or out of reach come back as `gone`. If that is all of them, the Reply
// has the error ESTALE or EACCES.
struct FetchInodes {
  std::vector<Ino> inos;
  uint64_t content_up_to = 0;

  AHEAD_FIELDS(inos, content_up_to)
};

// Follows `names` (not "." or "..") from `folder`, and tells each name and inode on the way. It
// stops without an error after an absent name or something that is no folder, and with EACCES at a
// folder that may not be searched.
struct FetchPath {
  Ino folder{};
  std::vector<std::string> names;
  uint64_t content_up_to = 0;  // for where it ends

  AHEAD_FIELDS(folder, names, content_up_to)
};

// The folder's inode, all its names and, if it may be searched, their inodes.
struct FetchListing {
  Ino folder{};
  uint64_t content_up_to = 0;

  AHEAD_FIELDS(folder, content_up_to)
};

// As FetchListing for `folders` and all below them, breadth first, passing over what the user may
// not read. No folder is begun once `budget` is spent, and no content sent: the last Reply has the
// folders that are left, with which to resume.
struct FetchTree {
  std::vector<Ino> folders;
  uint64_t content_up_to = 0;
  uint64_t budget = 0;   // bytes before compression
  bool digests = false;  // most listings, with their files' inodes, come only as a Digest

  AHEAD_FIELDS(folders, content_up_to, budget, digests)
};

struct Digest {
  Ino folder{};
  Hash hash;  // of its bundle: see content/bundle.h

  AHEAD_FIELDS(folder, hash)
};

struct ByteRange {
  uint64_t offset = 0;
  uint64_t length = 0;

  AHEAD_FIELDS(offset, length)
};

// The chunks on the way to these bytes, parents first. Knowing a root grants nothing: if it is no
// longer the file's, the answer is the new inode and the same ranges of its new content.
struct FetchContent {
  enum class Parts : uint8_t { all, index, leaves };

  Ino ino{};
  Hash root;
  std::vector<ByteRange> ranges;
  Parts parts{};  // the index tells which leaves the client already has

  AHEAD_FIELDS(ino, root, ranges, parts)
};

// Answered with the inode and Reply::xattrs.
struct FetchXattrs {
  Ino ino{};

  AHEAD_FIELDS(ino)
};

struct Lock {
  StreamId stream{};
  uint64_t owner = 0;
  bool flock = false;
  bool exclusive = false;
  uint64_t offset = 0;
  uint64_t length = 0;  // 0: to the end
  // The client on which its owner has the file mapped for writing, if it has.
  SessionId mapped_on{};

  AHEAD_FIELDS(stream, owner, flock, exclusive, offset, length, mapped_on)
};

// Answered with Reply::conflict, if a lock stands in the way of `wanted`.
struct TestLock {
  Ino ino{};
  Lock wanted;

  AHEAD_FIELDS(ino, wanted)
};

// Answered with Reply::space.
struct FetchSpace {
  AHEAD_FIELDS()
};

struct Space {
  uint64_t total_bytes = 0;
  uint64_t free_bytes = 0;
  uint64_t inodes = 0;  // an estimate

  AHEAD_FIELDS(total_bytes, free_bytes, inodes)
};

// Answered with Reply::lease: kLeaseInos numbers for inodes and streams, this user's for ever.
struct LeaseInos {
  AHEAD_FIELDS()
};

// Only with a server's credentials, or else EACCES. Once answered it is in the log, from which
// every server learns to refuse the certificate with this serial number, for good.
struct Revoke {
  uint64_t serial = 0;

  AHEAD_FIELDS(serial)
};

// Only for root. As a FetchTree of the whole share at one moment, with Reply::all_xattrs.
struct FetchBackup {
  AHEAD_FIELDS()
};

struct XattrsOf {
  Ino ino{};
  std::string bytes;

  AHEAD_FIELDS(ino, bytes)
};

// Only for root. Each Reply has the findings for a further part of the share, all at one moment.
struct CheckShare {
  AHEAD_FIELDS()
};

struct Findings {
  uint64_t inodes = 0;
  uint64_t content_bytes = 0;
  std::vector<std::string> problems;

  AHEAD_FIELDS(inodes, content_bytes, problems)
};

// The answer shows everything that was saved before the request arrived. Requests are answered in
// any order, and may see batches that were sent after them. The session then watches what it was
// told about.
struct Request {
  using Question =
      std::variant<FetchInodes, FetchPath, FetchListing, FetchTree, FetchContent, FetchXattrs,
                   TestLock, FetchSpace, LeaseInos, Revoke, FetchBackup, CheckShare>;

  uint64_t id = 0;
  Question question;
  bool bulk = false;  // verdicts and other answers may overtake this one, even when it is half sent

  AHEAD_FIELDS(id, question, bulk)
};

// Such a request needs no Hello, and a follower answers it as the sequencer would.
inline bool any_server_answers(const Request::Question& question) {
  return question.index() <= Request::Question(FetchXattrs{}).index();
}

// A long answer comes as several, each of about kReplyTargetBytes.
struct Reply {
  uint64_t id = 0;
  bool more = false;  // another Reply to this request follows
  int32_t error = 0;  // ESTALE, EACCES, ENOTDIR, EINVAL or EIO; the facts hold all the same
  Facts facts;
  std::vector<Ino> unvisited;
  std::string xattrs;
  std::optional<Lock> conflict;
  std::optional<Space> space;
  std::optional<Ino> lease;  // its first number
  std::vector<XattrsOf> all_xattrs;
  std::optional<Findings> findings;
  std::vector<Digest> digests;

  AHEAD_FIELDS(id, more, error, facts, unvisited, xattrs, conflict, space, lease, all_xattrs,
               findings, digests)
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

  AHEAD_FIELDS(facts, missed)
};

// Hello and Refusal keep their places and first fields in every version.
using ToServer = std::variant<Hello, Ping, Batch, EndStream, KeepOpen, Request, Watch,
                              AbridgedBatch, Subscribe, Unsubscribe>;
using ToClient = std::variant<Refusal, Welcome, Pong, Judgement, Reply, Changes>;

}  // namespace ahead

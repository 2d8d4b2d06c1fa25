// What a client can ask a server, and the answers. wire/protocol/messages.h has the other messages.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "wire/protocol/batch.h"
#include "wire/protocol/closes.h"
#include "wire/protocol/facts.h"
#include "wire/protocol/host_roll.h"
#include "wire/protocol/leases.h"
#include "wire/protocol/lineage.h"
#include "wire/protocol/quotas.h"
#include "wire/protocol/revoke.h"
#include "wire/protocol/snapshots.h"
#include "wire/protocol/volumes.h"

namespace ahead::inline wire {

// Below, `content_up_to` asks for the whole content of each readable file that is no larger.
// A symlink's target always comes with its inode.

// Those that are missing or out of reach come back as `gone`. If that is all of them, the Reply
// has the error ESTALE.
struct FetchInodes {
  std::vector<Ino> inos;
  uint64_t content_up_to = 0;
  bool with_closes = false;  // as Reply::closes

  AHEAD_FIELDS(inos, content_up_to)
  AHEAD_ADDED_FIELDS(with_closes)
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
  Hash hash;  // of its bundle: see wire/content/bundle.h

  AHEAD_FIELDS(folder, hash)
};

// The key under which clients share a folder's listing and files through an office cache. Everybody
// who gets the same key may read all that is stored under it: see server/store/audience.h.
struct OfficeKey {
  // Whether that holds for this inode of the folder, as it does not for a 0600 file in /tmp.
  bool covers(const Inode& inode) const {
    // Its inode differs from user to user, and a list may keep out any one of them.
    if (inode.has_list()) return is_private;
    const bool by_group = std::ranges::count(groups, inode.gid) > 0;
    return !inode.is_file() || is_private ||
           ((inode.mode & S_IRGRP) && (by_group || (inode.mode & S_IROTH)));
  }

  Ino folder{};
  Hash key;
  bool is_private = false;       // only this user gets it
  std::vector<uint32_t> groups;  // all who get it are in each of these
  // The files of this Reply that are in the folder and covered. A client stores no others, since
  // its own idea of a file's place and mode may be out of date.
  std::vector<Ino> files;

  AHEAD_FIELDS(folder, key, is_private, groups, files)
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
  bool only_names = false;  // as Reply::xattr_names, which takes no right to read

  AHEAD_FIELDS(ino)
  AHEAD_ADDED_FIELDS(only_names)
};

// Only for a gateway, which must make sense of an NFS handle before it learns who has sent it.
// Answered with Reply::outline: the inode's status and parent, even if it is out of reach.
struct FetchOutline {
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

// For a job that has died with batches in doubt: see wire/local/redo_log.h. Answered with
// Reply::applied. The stream changes nothing more in that volume, and loses its locks there.
struct FenceStream {
  Ino root{};  // of the volume
  StreamId stream{};

  AHEAD_FIELDS(root, stream)
};

// Answered with Reply::space: the disk's, or that of the quota which the user will meet first.
struct FetchSpace {
  Ino in{};  // any inode of the volume

  AHEAD_FIELDS()
  AHEAD_ADDED_FIELDS(in)
};

struct Space {
  uint64_t total_bytes = 0;
  uint64_t free_bytes = 0;
  uint64_t inodes = 0;  // an estimate

  AHEAD_FIELDS(total_bytes, free_bytes, inodes)
};

// For the root volume. Answered with Reply::lease: kLeaseInos numbers for inodes and streams, this
// user's for ever.
struct LeaseInos {
  AHEAD_FIELDS()
};

// Only for root. Answered with Reply::revocations.
struct ListRevocations {
  std::vector<uint32_t> rolls_with;  // Reply::rolls is to have those with any of these uids

  AHEAD_FIELDS()
  AHEAD_ADDED_FIELDS(rolls_with)
};

// Only for root. As a FetchTree of the whole volume at one moment, with Reply::all_xattrs.
struct FetchBackup {
  // From version 7 on.
  Ino top{};  // a snapshot's root; by default, the live one
  bool without_content = false;
  bool keeps_lists = false;  // without it, the first access list ends the answer with EOPNOTSUPP
  // An earlier snapshot, of which the asker has all. If the servers know what has changed since,
  // the answer has only those inodes, in any order, and for each that is a folder all its names. It
  // may have some that are as they were. Each Reply then says `is_difference`.
  std::optional<SnapshotMark> since;

  AHEAD_FIELDS()
  AHEAD_ADDED_FIELDS(top, without_content, keeps_lists, since)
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

struct InodeAt {
  Ino ino{};
  Version version = 0;

  AHEAD_FIELDS(ino, version)
};

// Nobody sends or answers this. It keeps the later questions' numbers.
struct RenewLeases {
  std::vector<InodeAt> inodes;

  AHEAD_FIELDS(inodes)
};

struct LeaseRenewal {
  bool afresh = false;      // the earlier questions have been forgotten
  std::vector<Ino> broken;  // not promised, now or later, unless asked about again

  AHEAD_FIELDS(afresh, broken)
};

// Tells the sequencer what programs have read without a guess: see server/sequencer/timestamps.h.
struct ReportReads {
  // The time of a read that is yet to be answered. It covers the inode that a name leads to, and
  // the Reply has the facts that were noted, since an answer from before them must not be given.
  static constexpr Time kNow = INT64_MAX;
  // In place of a name: all that is below the inode in its volume is about to be fetched. The Reply
  // waits until whatever has been judged so far is saved. An older server takes it for a name.
  static constexpr std::string_view kWholeTree = "/";

  std::vector<PastRead> reads;
  StreamId reader{};        // a job's, whose own changes these do not make late
  StreamId first_stream{};  // of that job, if it has had another: see Succession

  AHEAD_FIELDS(reads)
  AHEAD_ADDED_FIELDS(reader, first_stream)
};

// Answered with Reply::certificate_renewal, or EALREADY: see wire/trust/renewal.h.
struct RenewCertificate {
  AHEAD_FIELDS()
};
inline constexpr uint32_t kRenewalsVersion = 13;

// The answer shows everything that was saved before the request arrived. Requests are answered in
// any order, and may see batches that were sent after them. The session then watches what it was
// told about.
struct Request {
  using Question =
      std::variant<FetchInodes, FetchPath, FetchListing, FetchTree, FetchContent, FetchXattrs,
                   TestLock, FetchSpace, LeaseInos, Revoke, FetchBackup, CheckShare, RenewLeases,
                   ListRevocations, ReportReads, ManageVolumes, ListQuotas, SetQuota, CountUsage,
                   CorrectUsage, ListSnapshots, CreateSnapshot, DeleteSnapshot, ScheduleSnapshots,
                   FetchVersions, FenceStream, FetchOutline, TellHostRoll, TellOfCloses,
                   ReportLosses, ListLosses, LockSnapshot, RenewCertificate>;

  uint64_t id = 0;
  Question question;
  bool bulk = false;  // verdicts and other answers may overtake this one, even when it is half sent
  bool wants_office_keys = false;

  AHEAD_FIELDS(id, question, bulk)
  AHEAD_ADDED_FIELDS(wants_office_keys)
};

// Such a request needs no Hello, and a follower answers it as the sequencer would.
inline bool any_server_answers(const Request::Question& question) {
  return question.index() <= Request::Question(FetchXattrs{}).index() ||
         std::holds_alternative<FetchVersions>(question);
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
  std::optional<LeaseRenewal> renewal;
  std::vector<Revoke> revocations;
  std::vector<OfficeKey> office_keys;
  uint64_t lease_signature = 0;  // see SignedLease
  // For a FetchPath that stops at another volume's root: shows there that the user gave its name.
  std::optional<SignedHandle> junction;
  std::optional<VolumeTable> volumes;
  std::optional<Inheritance> inheritance;
  std::optional<QuotaReport> quotas;
  std::optional<SnapshotReport> snapshots;
  std::vector<FolderVersions> versions;
  std::optional<LogPoint> point;
  bool awaits_revocations = false;  // see AdmitUsers
  uint64_t applied = 0;             // the id of the stream's last batch that changed anything
  std::optional<Inode> outline;
  bool is_difference = false;  // see FetchBackup
  std::vector<std::string> xattr_names;
  std::vector<HostRoll> rolls;
  // Of files that nobody has written since. Each comes once for every folder in which it had its
  // name then, or else with its own number as the folder.
  std::vector<ClosedFile> closes;
  std::vector<Losses> losses;
  std::string certificate_renewal;

  AHEAD_FIELDS(id, more, error, facts, unvisited, xattrs, conflict, space, lease, all_xattrs,
               findings, digests, renewal, revocations, office_keys)
  AHEAD_ADDED_FIELDS(lease_signature, junction, volumes, inheritance, quotas, snapshots, versions,
                     point, awaits_revocations, applied, outline, is_difference, xattr_names, rolls,
                     closes, losses, certificate_renewal)
};

}  // namespace ahead::inline wire

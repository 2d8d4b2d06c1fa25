// The messages of read leases, with which a client answers reads without asking anybody. See
// docs/internals/leases.md for the rules, server/sequencer/read_leases.h for the sequencer's side,
// and client/link/lease_holder.h for the client's.
#pragma once

#include <vector>

#include "wire/protocol/batch.h"
#include "wire/protocol/version.h"

namespace ahead::inline wire {

// From this version on, the sequencer also recalls a file that has several names, and grants
// Cover::files for a folder of any width.
inline constexpr FormatVersion kAnyFileLeasesVersion = 13;
// A file with names in more folders is not leased, since each change recalls them all.
inline constexpr size_t kMaxFoldersOfLeasedFile = 256;
inline constexpr size_t kMaxFilesWantedAtOnce = 16 * 1024;

// How much of a folder is leased. Each includes the one before.
enum class Cover : uint8_t {
  nothing,
  names,  // the folder's own inode, and all its names
  files,  // and the inodes that those lead to, but for subfolders
};

struct FolderLease {
  Ino folder{};
  Cover cover{};

  AHEAD_FIELDS(folder, cover)
};

struct FileUse {
  Ino file{};
  Time unused_for = 0;

  AHEAD_FIELDS(file, unused_for)
};

// What has been read under one lease, so that a change to anything else there keeps its time. Each
// Time says for at least how long that has not been read.
struct FolderUse {
  Time listing = 0;  // or that some name is absent
  std::vector<FileUse> files;
  Time other_files = 0;

  AHEAD_FIELDS(listing, files, other_files)
};

// Only for the sequencer. It takes the parts in this order, and answers the last two with
// LeaseNews.
struct KeepLeases {
  std::vector<FolderLease> given_back;  // each with what the client still keeps
  bool gives_back_all = false;
  // If not 0, all the connection's leases are to last for kLeaseTermNanoseconds from now. It is the
  // time of sending by the client's own clock, and comes back in the answers.
  Time asked_at = 0;
  std::vector<Ino> wanted;
  // For each of `given_back`: for at least how long nothing has been read under it. Without this, a
  // colleague who had once listed a build's output would seem to be reading it all the time, and
  // the build's next change in each folder would get a new time and be rolled back.
  std::vector<Time> unused_for;
  std::vector<FolderUse> uses;  // the same in detail, for as many of them as it has room for
  // In the first of `wanted`. If they are private to another session's job, they cease to be.
  std::vector<Ino> wanted_files;

  AHEAD_FIELDS(given_back, gives_back_all, asked_at, wanted)
  AHEAD_ADDED_FIELDS(unused_for, uses, wanted_files)
};

// A recall always arrives before any renewal that was granted after it.
struct LeaseNews {
  std::vector<FolderLease> recalled;  // each with what the client may keep
  bool awaits_answer = false;         // a writer is waiting until those are given back
  Time renewed = 0;                   // the `asked_at` of a request whose term has been granted
  // For each folder that was wanted at `answers`, what it has got. That is of no use until a
  // FetchVersions, sent after this has arrived, has told what the folder holds.
  Time answers = 0;
  std::vector<FolderLease> granted;

  AHEAD_FIELDS(recalled, awaits_answer, renewed, answers, granted)
};

struct InodeVersions {
  static InodeVersions of(const Inode& inode) {
    return {inode.ino, inode.version, inode.access_version, inode.content_version, inode.granted};
  }

  Ino ino{};
  Version version = 0, access_version = 0, content_version = 0;
  uint8_t granted = 0;

  AHEAD_FIELDS(ino, version, access_version, content_version)
  AHEAD_ADDED_FIELDS(granted)
};

// Any server answers it, with Reply::versions for each folder that the user may list and search.
struct FetchVersions {
  std::vector<FolderLease> folders;
  SessionId session{};  // files that are private to another session's job are left out
  // The next two need kAnyFileLeasesVersion, since the sequencer may be an older server.
  bool with_linked_files = false;
  // Only these files are wanted. Otherwise all are, unless there are over kMaxLeasedFilesInFolder.
  std::vector<Ino> files;

  AHEAD_FIELDS(folders, session)
  AHEAD_ADDED_FIELDS(with_linked_files, files)
};

struct FolderVersions {
  InodeVersions folder;
  std::vector<InodeVersions> files;  // those that Cover::files covers

  AHEAD_FIELDS(folder, files)
};

}  // namespace ahead::inline wire

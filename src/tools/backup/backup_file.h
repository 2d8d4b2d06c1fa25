// A backup is a line that names its format, then pieces, each with its length and SHA-256.
// See docs/operate/backups.md.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/fd.h"
#include "tools/control/volume_settings.h"
#include "wire/protocol/messages.h"

namespace ahead::tools {

// Its tree is apart from the others': the volume above has no name for it.
struct BackupVolume {
  Ino root = Ino::root;
  std::string path;  // as in VolumeEntry
  GroupId group = 0;
  // The folders on that path, from the top down, without the share's root. The volume above may be
  // read from an older snapshot, which lacks them.
  std::vector<Inode> above;
  std::vector<ListsOf> lists_above;
  std::vector<XattrsOf> xattrs_above;
  std::optional<Inode> share_root;  // as new as those; an earlier release wrote none

  AHEAD_FIELDS(root, path, group)
  AHEAD_ADDED_FIELDS(above, lists_above, xattrs_above, share_root)
};

inline const Error kInconsistentBackup = {EIO,
                                          "the backup refers to something that it does not hold"};

// The snapshot from which a volume was read.
struct BackupMark {
  Ino root{};
  SnapshotMark snapshot;

  AHEAD_FIELDS(root, snapshot)
};

// A listing's page comes after its folder's own name, and with the inodes that it names. In a
// difference it comes after its folder's inode, and alone.
struct BackupPiece {
  std::vector<std::string_view> chunks;
  std::vector<Inode> inodes;
  std::vector<Names> pages;
  std::vector<XattrsOf> xattrs;
  bool last = false;
  // These are in the first piece only. A backup from 0.1 has neither.
  ClusterId cluster{};
  std::vector<Revoke> revocations;
  Time moment = 0;  // that it shows
  // For an incremental one: the fingerprint of the backup before it, and where that is, relative to
  // this one's folder.
  Hash base;
  std::string base_path;
  std::vector<BackupVolume> volumes;  // empty if there is only the root volume
  // Of this piece's chunks, so that the next backup need not read them. 0.1 wrote none.
  std::vector<Hash> hashes;
  // Names that a folder's inode counts, and that no backup holds: `.snapshot` in each of these
  // roots, and in the last piece a folder for each volume that may have its root there.
  std::vector<Ino> roots_with_snapshots, parents_of_volumes;
  // In the first piece, and not in a backup from 0.2: that those two are kept, and the hash of the
  // certificate of the servers' authority.
  bool counts_left_out = false;
  Hash authority;
  std::vector<ListsOf> lists;
  std::vector<BackupMark> marks;  // in the first piece
  // Of this volume, the file has only what has changed since the backup before it: see FetchBackup.
  Ino begins_difference_of{};
  VolumeId last_retired{};  // in the first piece: the highest number that no volume may have again
  std::vector<BackupVolume> lacking;  // in the first piece: those that were down
  // In the first piece, one for each volume. A backup from before format version 13 has none.
  std::vector<VolumeSettings> settings;

  AHEAD_FIELDS(chunks, inodes, pages, xattrs, last)
  AHEAD_ADDED_FIELDS(cluster, revocations, moment, base, base_path, hashes, volumes,
                     roots_with_snapshots, parents_of_volumes, counts_left_out, authority, lists,
                     marks, begins_difference_of, last_retired, lacking, settings)
};

// The piece as it stands in the file, with its length and checksum.
std::string record_of(const BackupPiece& piece);

class BackupWriter {
 public:
  // Writes to "`path`.partial", so nothing is at `path` until the whole backup is durable.
  static Result<BackupWriter> create(const std::string& path);
  // It never seeks or reads, so `output` may be a pipe or a tape.
  static Result<BackupWriter> stream_to(const Fd& output);
  BackupWriter(BackupWriter&&) = default;
  BackupWriter& operator=(BackupWriter&&) = default;
  ~BackupWriter();

  Status add(const BackupPiece& piece) { return add_record(record_of(piece)); }
  Status add_record(std::string_view record);
  uint64_t bytes() const { return bytes_; }
  std::string partial_path() const { return path_ + ".partial"; }
  // Puts it at `path`. What was there gets the name `keep_old_as`, unless that is empty.
  Status finish(const std::string& keep_old_as);
  Status finish_stream();

 private:
  BackupWriter() = default;

  std::string path_;  // empty for a stream
  Fd file_;           // locked, against a second backup to the same path
  uint64_t bytes_ = 0;
};

class BackupReader {
 public:
  enum class Check : uint8_t { checksums, nothing };
  enum class Padding : uint8_t { ignored, counted };  // zeros after the last piece, as from a tape

  static Result<BackupReader> open(const std::string& path);

  // The pieces borrow from the reader. Fails if one is damaged, or the last is missing.
  Status each_piece(const std::function<Status(const BackupPiece&)>& take,
                    Check check = Check::checksums) const;
  Result<BackupPiece> first_piece() const;
  // Where the pieces begin that have each volume's names, inodes and extended attributes.
  using Places = std::vector<size_t>;
  Result<std::map<VolumeId, Places>> find_trees() const;
  Result<BackupPiece> piece_at(size_t place) const;  // unchecked
  const std::string& path() const { return path_; }
  uint64_t bytes() const { return pieces_.size(); }
  // Tells it from any other backup.
  Hash fingerprint(Padding padding = Padding::ignored) const;
  bool has_fingerprint(const Hash& wanted) const;

 private:
  Result<BackupPiece> next_piece(Decoder& records, Check check) const;

  std::string path_;
  std::shared_ptr<void> mapping_;
  std::string_view pieces_;
};

}  // namespace ahead::tools

#include "tools/backup/backup_file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "base/durable.h"
#include "base/log.h"
#include "fs/content/chunk.h"
#include "tools/backup/backup_mapping.h"

namespace ahead::tools {
namespace {

constexpr std::string_view kHeading = "AheadFS backup, format 4\n";
// These have no incremental backups, no access lists and no differences, in that order, and are
// otherwise the same.
constexpr std::array<std::string_view, 3> kEarlierHeadings = {
    "AheadFS backup, format 1\n", "AheadFS backup, format 2\n", "AheadFS backup, format 3\n"};

struct Record {
  std::string_view piece;
  Hash checksum;

  AHEAD_FIELDS(piece, checksum)
};

bool is_at(const Fd& file, const std::string& path) {
  struct stat opened, named;
  return ::fstat(file.get(), &opened) == 0 && ::lstat(path.c_str(), &named) == 0 &&
         opened.st_dev == named.st_dev && opened.st_ino == named.st_ino;
}

// Whoever made a file may still have it open, so one that is already there is never written to:
// in a folder such as /var/tmp, another user would get a copy of the whole share.
Result<Fd> create_private_file(const std::string& path) {
  const Error busy{EBUSY, path + " is being written by another backup"};
  const auto left_over = open_file(path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK);
  if (left_over && ::flock(left_over->get(), LOCK_EX | LOCK_NB) != 0) return busy;
  if (::unlink(path.c_str()) != 0 && errno != ENOENT) return system_error("removing " + path);
  auto file = open_file(path, O_WRONLY | O_CREAT | O_EXCL | O_APPEND, 0600);
  if (file && ::flock(file->get(), LOCK_EX | LOCK_NB) != 0) return busy;
  return file;
}

// It keeps its first name until the new backup takes that, except on a disk without hard links,
// such as a USB disk with exFAT.
Status give_second_name(const std::string& path, const std::string& second) {
  // An interrupted run may have given it this name, which holds its fingerprint.
  if (::unlink(second.c_str()) != 0 && errno != ENOENT) return system_error("removing " + second);
  if (::link(path.c_str(), second.c_str()) == 0) return sync_path(second);
  if (errno == EPERM || errno == EOPNOTSUPP) return rename_path(path, second);
  return system_error("linking " + second);
}

// A piece is of one volume. Ino::none if it has only chunks, or is the first or the last.
Ino any_inode_in(const BackupPiece& piece) {
  if (!piece.inodes.empty()) return piece.inodes.front().ino;
  if (!piece.pages.empty()) return piece.pages.front().folder;
  if (!piece.xattrs.empty()) return piece.xattrs.front().ino;
  return piece.lists.empty() ? Ino::none : piece.lists.front().ino;
}

}  // namespace

std::string record_of(const BackupPiece& piece) {
  const std::string bytes = encode(piece);
  return encode(Record{bytes, hash_chunk(bytes)});
}

Result<BackupWriter> BackupWriter::create(const std::string& path) {
  // The last step would replace a device or a link, and not write to it.
  if (struct stat status; ::lstat(path.c_str(), &status) == 0 && !S_ISREG(status.st_mode)) {
    return Error{EINVAL,
                 path + " is not a regular file: to write to it, give - and redirect the output"};
  }
  BackupWriter writer;
  writer.path_ = path;
  auto file = create_private_file(writer.partial_path());
  AHEAD_TRY(file);
  writer.file_ = std::move(*file);
  return writer;
}

Result<BackupWriter> BackupWriter::stream_to(const Fd& output) {
  if (::isatty(output.get())) return Error{EINVAL, "a backup is not written to a terminal"};
  BackupWriter writer;
  writer.file_ = Fd(::fcntl(output.get(), F_DUPFD_CLOEXEC, 0));
  if (!writer.file_) return system_error("standard output");
  return writer;
}

BackupWriter::~BackupWriter() {
  if (file_ && !path_.empty() && is_at(file_, partial_path())) ::unlink(partial_path().c_str());
}

// Nothing is written before the first piece, so that a backup can begin again until then.
Status BackupWriter::add_record(std::string_view record) {
  const bool is_first = std::exchange(bytes_, bytes_ + record.size()) == 0;
  return write_all(file_.get(), is_first ? concat(kHeading, record) : record);
}

Status BackupWriter::finish_stream() {
  // A pipe or a tape has nothing to sync, and says EINVAL.
  return ::fsync(file_.get()) == 0 || errno == EINVAL ? Status() : system_error("standard output");
}

Status BackupWriter::finish(const std::string& keep_old_as) {
  if (::fsync(file_.get()) != 0) return system_error("writing " + partial_path());
  if (!is_at(file_, partial_path())) {
    return Error{ESTALE, "somebody has moved or replaced " + partial_path()};
  }
  const Fd whole = std::move(file_);  // and so no longer removed after a failure
  if (!keep_old_as.empty()) AHEAD_TRY(give_second_name(path_, keep_old_as));
  return rename_path(partial_path(), path_);
}

Result<BackupReader> BackupReader::open(const std::string& path) {
  const Error foreign{EINVAL, path + " is not a backup in a format that this program reads"};
  const auto file = open_file(path, O_RDONLY | O_NONBLOCK);
  AHEAD_TRY(file);
  struct stat status;
  if (::fstat(file->get(), &status) != 0) return system_error(path);
  if (S_ISFIFO(status.st_mode) || S_ISCHR(status.st_mode))
    return Error{
        EINVAL,
        path + " is not a backup but a pipe or a device: copy the backup into a file first"};
  if (!S_ISREG(status.st_mode) || status.st_size == 0) return foreign;
  const size_t size = status.st_size;
  BackupReader reader;
  reader.path_ = path;
  AHEAD_TRY(assign(reader.mapping_, map_backup(*file, size, path)));
  reader.pieces_ = {static_cast<const char*>(reader.mapping_.get()), size};
  const std::string_view heading = reader.pieces_.substr(0, kHeading.size());
  if (heading != kHeading && std::ranges::count(kEarlierHeadings, heading) == 0) return foreign;
  reader.pieces_.remove_prefix(kHeading.size());
  return reader;
}

Result<BackupPiece> BackupReader::next_piece(Decoder& records, Check check) const {
  Record record;
  records(record);
  auto piece = decode<BackupPiece>(record.piece);
  if (!records.ok() || !piece ||
      (check == Check::checksums && hash_chunk(record.piece) != record.checksum)) {
    return Error{EIO, path_ + " is damaged or cut short"};
  }
  return std::move(*piece);
}

Result<BackupPiece> BackupReader::first_piece() const {
  Decoder records(pieces_);
  return next_piece(records, Check::checksums);
}

Result<std::map<VolumeId, BackupReader::Places>> BackupReader::find_trees() const {
  std::map<VolumeId, Places> trees;
  for (Decoder records(pieces_);;) {
    const size_t place = pieces_.size() - records.rest().size();
    const auto piece = next_piece(records, Check::nothing);
    AHEAD_TRY(piece);
    if (const Ino ino = any_inode_in(*piece); ino != Ino::none)
      trees[volume_of(ino)].push_back(place);
    if (piece->last) return trees;
  }
}

Result<BackupPiece> BackupReader::piece_at(size_t place) const {
  Decoder records(pieces_.substr(place));
  return next_piece(records, Check::nothing);
}

Status BackupReader::each_piece(const std::function<Status(const BackupPiece&)>& take,
                                Check check) const {
  for (Decoder records(pieces_);;) {
    const auto piece = next_piece(records, check);
    AHEAD_TRY(piece);
    AHEAD_TRY(take(*piece));
    if (!piece->last) continue;
    // Streams may have been stored one behind the other, each with a tape's padding. Whoever names
    // that file hardly means the oldest.
    const size_t next = pieces_.find_first_not_of('\0', pieces_.size() - records.rest().size());
    if (next == pieces_.npos || !pieces_.substr(next).starts_with(kHeading)) return {};
    return Error{EINVAL, concat(path_, " holds another backup after its first ",
                                kHeading.size() + next, " bytes: split it there")};
  }
}

bool BackupReader::has_fingerprint(const Hash& wanted) const {
  // An earlier release counted the padding, and may have made an incremental backup on this.
  return fingerprint() == wanted || fingerprint(Padding::counted) == wanted;
}

Hash BackupReader::fingerprint(Padding padding) const {
  Hash all;
  for (Decoder records(pieces_); !records.at_end();) {
    Record record;
    records(record);
    if (record.piece.empty() && padding == Padding::ignored) break;
    all = hash_chunk(encode(all) + encode(record.checksum));
  }
  return all;
}

}  // namespace ahead::tools

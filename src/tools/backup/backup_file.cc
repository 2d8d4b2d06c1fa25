#include "tools/backup/backup_file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "base/durable.h"
#include "fs/content/chunk.h"
#include "tools/backup/backup_mapping.h"

namespace ahead::tools {
namespace {

constexpr std::string_view kHeading = "AheadFS backup, format 1\n";
// An older release would find an incremental backup's chunks missing half way through a restore.
constexpr std::string_view kSecondHeading = "AheadFS backup, format 2\n";
// An older release would restore it without its access lists.
constexpr std::string_view kListsHeading = "AheadFS backup, format 3\n";
// An older release would take what has changed for all that there is.
constexpr std::string_view kDifferenceHeading = "AheadFS backup, format 4\n";
static_assert(kHeading.size() == kSecondHeading.size() && kHeading.size() == kListsHeading.size() &&
              kHeading.size() == kDifferenceHeading.size());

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

}  // namespace

Result<BackupWriter> BackupWriter::create(const std::string& path, int format) {
  // The last step would replace a device or a link, and not write to it.
  if (struct stat status; ::lstat(path.c_str(), &status) == 0 && !S_ISREG(status.st_mode)) {
    return Error{EINVAL, path + " is not a regular file"};
  }
  BackupWriter writer;
  writer.path_ = path;
  auto file = create_private_file(writer.partial_path());
  AHEAD_TRY(file);
  writer.file_ = std::move(*file);
  AHEAD_TRY(write_all(writer.file_.get(), format == 1 ? kHeading : kSecondHeading));
  return writer;
}

BackupWriter::~BackupWriter() {
  if (file_ && is_at(file_, partial_path())) ::unlink(partial_path().c_str());
}

Status BackupWriter::rewind(uint64_t bytes) {
  bytes_ = bytes;
  const auto length = static_cast<off_t>(kHeading.size() + bytes);
  return ::ftruncate(file_.get(), length) == 0 ? Status() : system_error(partial_path());
}

Status BackupWriter::add(const BackupPiece& piece) {
  const std::string bytes = encode(piece);
  const std::string record = encode(Record{bytes, hash_chunk(bytes)});
  bytes_ += record.size();
  has_lists_ |= !piece.lists.empty();
  has_difference_ |= piece.begins_difference_of != Ino::none;
  return write_all(file_.get(), record);
}

Status BackupWriter::finish(const std::string& keep_old_as) {
  const std::string_view heading = has_difference_ ? kDifferenceHeading
                                   : has_lists_    ? kListsHeading
                                                   : "";
  // With O_APPEND, even pwrite would append.
  if (!heading.empty() &&
      (::fcntl(file_.get(), F_SETFL, 0) != 0 ||
       ::pwrite(file_.get(), heading.data(), heading.size(), 0) != std::ssize(heading)))
    return system_error("writing " + partial_path());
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
  if (!S_ISREG(status.st_mode) || status.st_size == 0) return foreign;
  const size_t size = status.st_size;
  BackupReader reader;
  reader.path_ = path;
  AHEAD_TRY(assign(reader.mapping_, map_backup(*file, size, path)));
  reader.pieces_ = {static_cast<const char*>(reader.mapping_.get()), size};
  if (!reader.pieces_.starts_with(kHeading) && !reader.pieces_.starts_with(kSecondHeading) &&
      !reader.pieces_.starts_with(kListsHeading) && !reader.pieces_.starts_with(kDifferenceHeading))
    return foreign;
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

Status BackupReader::each_piece(const std::function<Status(const BackupPiece&)>& take,
                                Check check) const {
  for (Decoder records(pieces_);;) {
    const auto piece = next_piece(records, check);
    AHEAD_TRY(piece);
    AHEAD_TRY(take(*piece));
    if (piece->last) return {};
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

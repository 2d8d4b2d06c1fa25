#include "tools/admin/backup_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "base/durable.h"
#include "fs/content/chunk.h"

namespace ahead::tools {
namespace {

constexpr std::string_view kHeading = "AheadFS backup, format 1\n";

struct Record {
  std::string_view piece;
  Hash checksum;

  AHEAD_FIELDS(piece, checksum)
};

}  // namespace

Result<BackupWriter> BackupWriter::create(const std::string& path) {
  // The last step would replace a device or a link, and not write to it.
  if (struct stat status; ::lstat(path.c_str(), &status) == 0 && !S_ISREG(status.st_mode)) {
    return Error{EINVAL, path + " is not a regular file"};
  }
  auto file = open_file(path + ".partial", O_WRONLY | O_CREAT | O_TRUNC);
  AHEAD_TRY(file);
  AHEAD_TRY(write_all(file->get(), kHeading));
  BackupWriter writer;
  writer.path_ = path;
  writer.file_ = std::move(*file);
  return writer;
}

Status BackupWriter::add(const BackupPiece& piece) {
  const std::string bytes = encode(piece);
  AHEAD_TRY(write_all(file_.get(), encode(Record{bytes, hash_chunk(bytes)})));
  bytes_ += bytes.size();
  if (!piece.last) return {};
  if (::fsync(file_.get()) != 0) return system_error("writing " + path_);
  return rename_path(path_ + ".partial", path_);
}

Result<BackupReader> BackupReader::open(const std::string& path) {
  const Error foreign{EINVAL, path + " is not a backup in a format that this program reads"};
  const auto file = open_file(path, O_RDONLY | O_NONBLOCK);
  AHEAD_TRY(file);
  struct stat status;
  if (::fstat(file->get(), &status) != 0) return system_error(path);
  if (!S_ISREG(status.st_mode) || status.st_size == 0) return foreign;
  const size_t size = status.st_size;
  void* const start = ::mmap(nullptr, size, PROT_READ, MAP_PRIVATE, file->get(), 0);
  if (start == MAP_FAILED) return system_error("reading " + path);
  BackupReader reader;
  reader.path_ = path;
  reader.mapping_.reset(start, [size](void* mapped) { ::munmap(mapped, size); });
  reader.pieces_ = {static_cast<const char*>(start), size};
  if (!reader.pieces_.starts_with(kHeading)) return foreign;
  reader.pieces_.remove_prefix(kHeading.size());
  return reader;
}

Status BackupReader::each_piece(const std::function<Status(const BackupPiece&)>& take) const {
  for (Decoder decoder(pieces_);;) {
    Record record;
    decoder(record);
    const auto piece = decode<BackupPiece>(record.piece);
    if (!decoder.ok() || !piece || hash_chunk(record.piece) != record.checksum) {
      return Error{EIO, path_ + " is damaged or cut short"};
    }
    AHEAD_TRY(take(*piece));
    if (piece->last) return {};
  }
}

}  // namespace ahead::tools

#include "client/fuse/write_spool.h"

#include <fcntl.h>
#include <sys/uio.h>
#include <xxhash.h>

#include <cstddef>

#include "base/clock.h"
#include "base/durable.h"
#include "base/log.h"

namespace ahead::client::mount {

uint64_t SpoolRecord::checksum_with(std::string_view bytes) const {
  constexpr uint64_t kFormat = 9;
  static_assert(offsetof(SpoolRecord, kind) == sizeof checksum && sizeof(SpoolRecord) == 48);
  const uint64_t of_fields = XXH3_64bits_withSeed(&kind, sizeof *this - sizeof checksum, kFormat);
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), of_fields);
}

SpoolFile::~SpoolFile() {
  if (!spool_.keeps_all()) unlink(path_.c_str());
}

bool SpoolFile::add(SpoolRecord record, std::string_view bytes) {
  record.length = bytes.size();
  record.checksum = record.checksum_with(bytes);
  const iovec pieces[] = {{&record, sizeof record},
                          {const_cast<char*>(bytes.data()), bytes.size()}};
  if (!is_torn_ && writev(file_.get(), pieces, 2) == ssize_t(sizeof record + bytes.size()))
    return true;
  is_torn_ = true;
  return false;
}

void SpoolFile::note_base(const Inode& file) {
  add({.kind = SpoolRecord::Kind::base, .offset = file.content_version},
      {reinterpret_cast<const char*>(&file.content), sizeof file.content});
}

void SpoolFile::discard() {
  if (spool_.keeps_all()) return;
  is_torn_ = true;
  if (ftruncate(file_.get(), 0) < 0 || fdatasync(file_.get()) < 0)
    log_warning(system_error("cannot empty " + path_).message);
}

std::string WriteSpool::this_boot() {
  const Result<std::string> id = read_file("/proc/sys/kernel/random/boot_id");
  return id ? id->substr(0, id->find('\n')) : "";
}

WriteSpool::~WriteSpool() { rmdir(folder_.c_str()); }

void WriteSpool::begin(const std::string& clients_folder) {
  folder_ = concat(folder_in(clients_folder), "/", this_boot(), "-", wall_time().count());
  if (const Status made = make_folder(folder_); !made)
    log_warning("writes wait for the servers, for want of a spool: ", made.error().message);
}

std::shared_ptr<SpoolFile> WriteSpool::make_file(Ino ino) {
  if (folder_.empty()) return nullptr;
  std::string path = concat(folder_, "/", uint64_t(ino), "-", ++last_serial_);
  Result<Fd> file = open_file(path, O_WRONLY | O_APPEND | O_CREAT | O_EXCL);
  return file ? std::make_shared<SpoolFile>(*this, std::move(path), std::move(*file)) : nullptr;
}

}  // namespace ahead::client::mount

#include "client/fuse/writeback/write_spool.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/uio.h>
#include <xxhash.h>

#include <cstddef>

#include "base/clock.h"
#include "base/durable.h"
#include "base/log.h"

namespace ahead::client::mount {
namespace {

std::atomic<rlim_t> open_spool_files = 0;  // of all the daemon's users

}  // namespace

uint64_t SpoolRecord::checksum_with(std::string_view bytes) const {
  constexpr uint64_t kFormat = 9;
  static_assert(offsetof(SpoolRecord, kind) == sizeof checksum && sizeof(SpoolRecord) == 48);
  const uint64_t of_fields = XXH3_64bits_withSeed(&kind, sizeof *this - sizeof checksum, kFormat);
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), of_fields);
}

// Another share, or this one after a restore, can have an empty file of the same number and
// version. Neither reading nor writing changes the atime, so as a rule that says when the file was
// made.
std::string SpoolRecord::base_of(const Inode& file) {
  return concat(
      file.content_version, " ", file.atime, " ",
      std::string_view(reinterpret_cast<const char*>(&file.content), sizeof file.content));
}

bool SpoolRecord::append_to(const Fd& file, std::string_view bytes) {
  length = bytes.size();
  checksum = checksum_with(bytes);
  const iovec pieces[] = {{this, sizeof *this}, {const_cast<char*>(bytes.data()), bytes.size()}};
  return writev(file.get(), pieces, 2) == ssize_t(sizeof *this + bytes.size());
}

SpoolFile::~SpoolFile() {
  open_spool_files--;
  if (!spool_.keeps_all() && !is_kept_) unlink(path_.c_str());
}

bool SpoolFile::add(SpoolRecord record, std::string_view bytes) {
  if (!is_torn_ && record.append_to(file_, bytes)) return true;
  is_torn_ = true;
  return false;
}

void SpoolFile::discard() {
  if (spool_.keeps_all() || is_kept_) return;
  is_torn_ = true;
  if (ftruncate(file_.get(), 0) < 0 || fdatasync(file_.get()) < 0)
    log_warning(system_error("cannot empty " + path_).message);
}

// By its name, since a full disk takes no further record.
void SpoolFile::withhold(bool is_kept) {
  if (!path_.ends_with(kWithheld)) {
    if (!rename_path(path_, concat(path_, kWithheld))) return discard();
    path_ += kWithheld;
  }
  is_kept_ |= is_kept;
}

std::string WriteSpool::this_boot() {
  const Result<std::string> id = read_file("/proc/sys/kernel/random/boot_id");
  return id ? id->substr(0, id->find('\n')) : "";
}

WriteSpool::~WriteSpool() { rmdir(folder_.c_str()); }

void WriteSpool::begin(const std::string& clients_folder, uint32_t uid) {
  folder_ = concat(folder_in(clients_folder), "/", this_boot(), "-", wall_time().count(), "-", uid);
  if (const Status made = make_folder(folder_); !made)
    log_warning("writes wait for the servers, for want of a spool: ", made.error().message);
}

std::shared_ptr<SpoolFile> WriteSpool::make_file(Ino ino) {
  // Its base would say that the batches which have just failed were saved.
  if (folder_.empty() || keeps_all_) return nullptr;
  // In an outage they would take the descriptors that the cache, jobs and the link itself need.
  if (rlimit most{}; getrlimit(RLIMIT_NOFILE, &most) == 0 && open_spool_files >= most.rlim_cur / 4)
    return nullptr;
  std::string path = concat(folder_, "/", uint64_t(ino), "-", ++last_serial_);
  Result<Fd> file = open_file(path, O_WRONLY | O_APPEND | O_CREAT | O_EXCL);
  if (!file) return nullptr;
  open_spool_files++;
  return std::make_shared<SpoolFile>(*this, std::move(path), std::move(*file));
}

}  // namespace ahead::client::mount

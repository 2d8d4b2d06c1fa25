#include "server/cluster/direct_writer.h"

#include <fcntl.h>

#include <cstring>

#include "base/limits.h"

namespace ahead::server::cluster {
namespace {

constexpr size_t kAlignment = 4 * kKiB, kLeastWriteBytes = 2 * kMiB;

char* allocate(size_t bytes) {
  void* const buffer = std::aligned_alloc(kAlignment, (bytes / kAlignment + 1) * kAlignment);
  AHEAD_CHECK(buffer);
  return static_cast<char*>(buffer);
}

}  // namespace

DirectWriter::DirectWriter(size_t most_bytes_at_once)
    : buffer_(allocate(kLeastWriteBytes + most_bytes_at_once), std::free) {}

Status DirectWriter::open(const std::string& path, uint64_t from) {
  path_ = path;
  waiting_ = 0;
  AHEAD_TRY(assign(file_, open_file(path, O_WRONLY | (from == 0 ? O_CREAT | O_TRUNC : 0))));
  if (::lseek(file_.get(), off_t(from), SEEK_SET) < 0) return system_error(path);
  use_direct(from % kAlignment == 0);
  return {};
}

// A file system such as tmpfs refuses.
void DirectWriter::use_direct(bool is_direct) {
  is_direct_ = ::fcntl(file_.get(), F_SETFL, is_direct ? O_DIRECT : 0) == 0 && is_direct;
}

Status DirectWriter::append(size_t bytes) {
  waiting_ += bytes;
  return waiting_ < kLeastWriteBytes ? Status{} : write(waiting_ / kAlignment * kAlignment);
}

Status DirectWriter::write(size_t bytes) {
  const off_t at = ::lseek(file_.get(), 0, SEEK_CUR);
  Status written = write_all(file_.get(), {buffer_.get(), bytes});
  // The device's sectors are larger, or a short write has left the offset within one.
  if (!written && written.error().code == EINVAL && is_direct_ &&
      ::lseek(file_.get(), at, SEEK_SET) == at) {
    use_direct(false);
    written = write_all(file_.get(), {buffer_.get(), bytes});
  }
  if (!written) return Error{written.error().code, path_ + ": " + written.error().message};
  waiting_ -= bytes;
  std::memmove(buffer_.get(), buffer_.get() + bytes, waiting_);
  if (!is_direct_ && ::sync_file_range(file_.get(), 0, 0, SYNC_FILE_RANGE_WRITE) != 0)
    return system_error(path_);
  return {};
}

Status DirectWriter::close() {
  AHEAD_TRY(write(waiting_ / kAlignment * kAlignment));
  use_direct(false);
  AHEAD_TRY(write(waiting_));
  const Fd file = std::exchange(file_, {});
  return ::fdatasync(file.get()) == 0 ? Status{} : system_error(path_);
}

}  // namespace ahead::server::cluster

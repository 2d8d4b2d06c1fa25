#include "wire/local/redo_log.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "base/limits.h"
#include "wire/protocol/codec.h"

namespace ahead::inline wire {
namespace {

constexpr uint64_t kFirstFrame = 4 * kKiB;
// Always allocated, so that a few changes of names can be written down on a full disk.
constexpr uint64_t kKeptBytes = 64 * kKiB;

struct flock whole_file() {
  return {.l_type = F_WRLCK};
}

}  // namespace

Result<uint64_t> boot_number() {
  constexpr size_t kDigits = 16;
  Result<std::string> id = read_file("/proc/sys/kernel/random/boot_id");
  AHEAD_TRY(id);
  std::erase(*id, '-');
  return std::strtoull(id->substr(0, kDigits).c_str(), nullptr, 16);
}

Result<uint64_t> write_redo_frame(int log, uint64_t offset, const RedoFrame& frame) {
  const std::string bytes = encode(frame);
  const uint64_t size = bytes.size();
  if (::lseek(log, static_cast<off_t>(offset), SEEK_SET) < 0) return system_error("the redo log");
  AHEAD_TRY(write_all(log, {reinterpret_cast<const char*>(&size), sizeof size}));
  AHEAD_TRY(write_all(log, bytes));
  return offset + sizeof size + size;
}

void RedoLog::Unmap::operator()(RedoHeader* header) const { ::munmap(header, sizeof *header); }

Result<RedoLog> RedoLog::create(const TempPlace& place, StreamId stream) {
  const Result<uint64_t> boot = boot_number();
  AHEAD_TRY(boot);
  auto file = open_file(place.redo(), O_RDWR | O_CREAT | O_EXCL);
  AHEAD_TRY(file);
  const struct flock lock = whole_file();
  if (::fcntl(file->get(), F_SETLK, &lock) < 0 || ::fallocate(file->get(), 0, 0, kKeptBytes) < 0)
    return system_error(place.redo());
  void* const header =
      ::mmap(nullptr, sizeof(RedoHeader), PROT_READ | PROT_WRITE, MAP_SHARED, file->get(), 0);
  if (header == MAP_FAILED) return system_error(place.redo());
  RedoLog log;
  log.file_ = std::move(*file);
  log.header_.reset(new (header) RedoHeader{stream, 0, kFirstFrame, kFirstFrame, 0, *boot});
  return log;
}

Result<pid_t> RedoLog::find_supervisor(const TempPlace& place) {
  const auto file = open_file(place.redo(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK);
  if (!file) return file.error().code == ENOENT ? Result<pid_t>(0) : file.error();
  struct flock lock = whole_file();
  if (::fcntl(file->get(), F_OFD_GETLK, &lock) < 0) return system_error(place.redo());
  // One who recovers has a lock of the description, whose owner is given as -1.
  if (lock.l_type == F_UNLCK || lock.l_pid < 0) return 0;
  if (lock.l_pid == 0) return Error{ESRCH, "the job is in another pid namespace"};
  return lock.l_pid;
}

Status RedoLog::append(const RedoFrame& frame, uint64_t through) {
  const Result<uint64_t> end = write_redo_frame(fd(), header_->end, frame);
  // What has been written of it would keep the disk full.
  if (!end) std::ignore = ::ftruncate(fd(), std::max<off_t>(header_->end, kKeptBytes));
  AHEAD_TRY(end);
  frames_.push_back({through, header_->end = *end});
  return {};
}

void RedoLog::trim(uint64_t released) {
  if (frames_.empty()) return;
  for (; !frames_.empty() && frames_.front().through <= released; frames_.pop_front())
    header_->start = frames_.front().end;
  const uint64_t start = header_->start, first = std::max(freed_through_, kKeptBytes);
  if (frames_.empty()) {
    header_->end = kFirstFrame;
    header_->start = kFirstFrame;
    freed_through_ = 0;
    if (start > kKeptBytes) std::ignore = ::ftruncate(fd(), kKeptBytes);  // it only frees room
  } else if (start >= first + kMiB) {
    ::fallocate(fd(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(first),
                static_cast<off_t>(start - first));
    freed_through_ = start;
  }
}

void RedoLog::change_stream(StreamId stream, uint64_t last_saved) {
  header_->applied = last_saved;
  std::atomic_ref(header_->stream).store(stream);
}

void RedoLog::note_made(uint64_t at) { header_->made = at; }

}  // namespace ahead::inline wire

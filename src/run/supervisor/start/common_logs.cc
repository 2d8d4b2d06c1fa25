#include "run/supervisor/start/common_logs.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/sysmacros.h>

#include "run/state/description.h"

namespace ahead::run {
namespace {

// A count that gets here stays, and so does O_APPEND.
constexpr int kMostCounted = 64;

bool is_output_on_share(int fd, dev_t device) {
  struct statx status;
  return ::statx(fd, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE, &status) == 0 &&
         makedev(status.stx_dev_major, status.stx_dev_minor) == device &&
         S_ISREG(status.stx_mode) && (::fcntl(fd, F_GETFL) & O_ACCMODE) == O_WRONLY;
}

// Somebody may be writing there meanwhile.
bool is_at_end(int fd) {
  struct stat before, after;
  if (::fstat(fd, &before) < 0) return false;
  const off_t offset = ::lseek(fd, 0, SEEK_CUR);
  return offset == before.st_size ||
         (offset > before.st_size && ::fstat(fd, &after) == 0 && offset <= after.st_size);
}

bool join(int fd) {
  const int jobs = jobs_appending_to(fd), flags = ::fcntl(fd, F_GETFL);
  if (jobs == 0 && (flags & O_APPEND || !is_at_end(fd))) return false;
  ::fcntl(fd, F_SETSIG, std::min(jobs + 1, kMostCounted));
  ::fcntl(fd, F_SETFL, flags | O_APPEND);
  return true;
}

}  // namespace

CommonLogs::CommonLogs(const JobClient& client) {
  for (const int fd : {STDOUT_FILENO, STDERR_FILENO}) {
    if (!is_output_on_share(fd, client.mount.device)) continue;
    if (auto index = client.socket.open_index(); index && !turn_) turn_ = std::move(*index);
    ::flock(turn_.get(), LOCK_EX);
    if (join(fd)) joined_.emplace_back(::fcntl(fd, F_DUPFD_CLOEXEC, 0));
    ::flock(turn_.get(), LOCK_UN);
  }
}

std::vector<int> CommonLogs::descriptors() const {
  std::vector<int> all;
  if (turn_) all.push_back(turn_.get());
  for (const Fd& log : joined_) all.push_back(log.get());
  return all;
}

void CommonLogs::seek_to_end() const {
  for (const Fd& log : joined_) ::lseek(log.get(), 0, SEEK_END);
}

void CommonLogs::leave() {
  for (const Fd& log : std::exchange(joined_, {})) {
    const int fd = log.get();
    ::flock(turn_.get(), LOCK_EX);
    const int jobs = jobs_appending_to(fd);
    if (jobs < kMostCounted) ::fcntl(fd, F_SETSIG, jobs - 1);
    if (jobs == 1) ::fcntl(fd, F_SETFL, ::fcntl(fd, F_GETFL) & ~O_APPEND);
    ::flock(turn_.get(), LOCK_UN);
  }
}

}  // namespace ahead::run

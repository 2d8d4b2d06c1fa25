#include "run/supervisor/output/share_output.h"

#include <fcntl.h>

#include <cstring>
#include <thread>

#include "base/log.h"
#include "run/state/unanswered_write.h"
#include "run/supervisor/start/region.h"
#include "wire/protocol/by_inode.h"

namespace ahead::run {
namespace {

std::string path_of(Ino file) {
  return concat(job().settings.mount.text(), "/", kByInodeFolder, "/", uint64_t(file));
}

bool appends(const Fd& file) { return ::fcntl(file.get(), F_GETFL) & O_APPEND; }

// The lock keeps the cache from being replaced.
std::optional<Time> cached_change_time(Ino file) {
  const JobLock lock;
  const CacheView cache(reinterpret_cast<const void*>(kIndexAddress));
  Inode inode;
  return cache.find_inode(file, inode) ? std::optional(inode.ctime) : std::nullopt;
}

long write_all_at(const Fd& file, std::string_view bytes, long offset) {
  for (size_t done = 0; done < bytes.size();) {
    const long written =
        sys(SYS_pwrite64, file.get(), bytes.data() + done, bytes.size() - done, offset + done);
    if (written < 0) return written;
    done += written;
  }
  return 0;
}

// The supervisor's main thread ends the job if it cannot go on under the next daemon.
void await_mount_and_servers(Ino file) {
  for (;;) {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    if (job().daemon.is_away) continue;
    struct statx status;
    const long result = sys(SYS_statx, AT_FDCWD, path_of(file).c_str(), AT_STATX_FORCE_SYNC,
                            STATX_BASIC_STATS, &status);
    if (result != -EIO && !is_daemons_end(result)) return;
  }
}

[[noreturn]] void give_up(long failure) {
  abandon_job(concat("cannot save the job's output: ", std::strerror(static_cast<int>(-failure))));
}

}  // namespace

void ShareOutput::write(std::string_view bytes) {
  while (!bytes.empty()) {
    earlier_change_time_ = cached_change_time(file_);
    const long result =
        is_on_former_mount(description_.get()) ? write_to_stand_in(bytes) : write_itself(bytes);
    if (result < 0) recover(result);
  }
}

void ShareOutput::save() {
  if (unsaved_.empty()) return;
  if (const long saved = sys(SYS_fsync, (stand_in_ ? stand_in_ : description_).get()); saved < 0)
    recover(saved);
}

long ShareOutput::write_itself(std::string_view& rest) {
  const int fd = description_.get();
  const bool is_append = appends(description_);
  const auto offset = [&] { return is_append ? 0 : sys(SYS_lseek, fd, 0, SEEK_CUR); };
  const long from = offset();
  const long written = sys(SYS_write, fd, rest.data(), rest.size());
  const bool may_be_saved = std::exchange(was_cut_short_, false) || written != -ENOTCONN;
  if (written < 0 && may_be_saved && (is_append || claim(rest) < 0)) give_up(written);
  if (written < 0) return written;
  was_cut_short_ = written < std::ssize(rest);
  unsaved_.push_back({from, offset(), std::string(rest.substr(0, written)), earlier_change_time_});
  rest.remove_prefix(written);
  return 0;
}

long ShareOutput::write_to_stand_in(std::string_view& rest) {
  if (!stand_in_ && !unsaved_.empty()) return -ENOTCONN;
  if (const long opened = stand_in_ ? 0 : open_stand_in(); opened < 0) return opened;
  ::fcntl(stand_in_.get(), F_SETFL, appends(description_) ? O_APPEND : 0);
  if (const long claimed = claim(rest); claimed < 0) return claimed;
  return write_all_at(stand_in_, unsaved_.back().bytes, unsaved_.back().from);
}

long ShareOutput::claim(std::string_view& rest) {
  const bool is_append = appends(description_);
  const long end = sys(SYS_lseek, description_.get(), rest.size(), SEEK_CUR);
  if (end < 0) return end;
  const long start = end - std::ssize(rest);
  unsaved_.push_back(
      {is_append ? 0 : start, is_append ? 0 : end, std::string(rest), earlier_change_time_});
  rest = {};
  return 0;
}

long ShareOutput::open_stand_in() {
  stand_in_ = Fd();
  const long opened = sys(SYS_open, path_of(file_).c_str(), O_WRONLY | O_CLOEXEC);
  if (opened >= 0) stand_in_ = Fd(static_cast<int>(opened));
  return std::min(opened, 0L);
}

// Where its place is not known, it can only be looked for: the next daemon sends what it can.
long ShareOutput::restore(const Written& written, const Fd& file, Time change_time) {
  const long room = written.to - written.from, size = std::ssize(written.bytes);
  if (room == size) {
    const iovec part{const_cast<char*>(written.bytes.data()), written.bytes.size()};
    const UnansweredWrite write{
        .offset = static_cast<uint64_t>(written.from), .parts = {&part, 1}, .is_claimed = true};
    // Nobody can put that time back.
    const long outcome = written.earlier_change_time == change_time
                             ? UnansweredWrite::kMayBeRepeated
                             : write.look_in(file.get());
    if (outcome == UnansweredWrite::kUnknown) abandon_job(kOutputInDoubt);
    if (outcome != UnansweredWrite::kMayBeRepeated) return std::min(outcome, 0L);
    return write_all_at(stand_in_, written.bytes, written.from);
  }
  constexpr long kFurthestSearch = 64 * kMiB;
  std::string found(std::clamp(room, 0L, size + kFurthestSearch), '\0');
  const long got = sys(SYS_pread64, file.get(), found.data(), found.size(), written.from);
  if (got < 0) return got;
  if (!::memmem(found.data(), got, written.bytes.data(), size)) give_up(-EIO);
  return 0;
}

long ShareOutput::restore_all() {
  const Result<Fd> file = open_file(path_of(file_), O_RDONLY);
  long result = file ? open_stand_in() : -file.error().code;
  struct statx now {};
  result = result
               ?: sys(SYS_statx, file->get(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC,
                      STATX_BASIC_STATS, &now);
  const Time change_time = to_time(timespec{now.stx_ctime.tv_sec, now.stx_ctime.tv_nsec});
  for (const Written& written : unsaved_) result = result ?: restore(written, *file, change_time);
  result = result ?: sys(SYS_fsync, stand_in_.get());
  stand_in_ = Fd();
  return result;
}

void ShareOutput::recover(long failure) {
  for (; failure < 0; failure = restore_all()) {
    if (!retries_.allow(failure)) give_up(failure);
    await_mount_and_servers(file_);
  }
  unsaved_.clear();
}

}  // namespace ahead::run

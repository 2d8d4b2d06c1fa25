#include "run/supervisor/output/share_output.h"

#include <fcntl.h>

#include <cstring>
#include <thread>

#include "base/log.h"
#include "run/supervisor/start/region.h"
#include "wire/protocol/by_inode.h"

namespace ahead::run {
namespace {

constexpr char kOutputInDoubt[] =
    "the client daemon has stopped or has lost its servers, and it is not known whether the job's "
    "last output to an inherited file was saved";

std::string path_of(Ino file) {
  return concat(job().settings.mount.text(), "/", kByInodeFolder, "/", uint64_t(file));
}

// The supervisor's main thread ends the job if it cannot go on under the next daemon.
void await_mount_and_servers(Ino file) {
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(100))) {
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
    if (has_unsaved_ && has_ended(mount_)) save();
    if (!has_unsaved_) {
      // The mount gives up after the client's patience, and could then not say what it has saved.
      if (job().daemon.is_away || job().daemon.is_in_outage) await_mount_and_servers(file_);
      mount_ = present_mount();
    }
    const long written = write_some(bytes);
    if (written < 0) {
      recover(written);
      continue;
    }
    has_unsaved_ = true;
    bytes.remove_prefix(written);
  }
  place_.reset();
}

void ShareOutput::save() {
  if (!has_unsaved_) return;
  was_made_ = false;
  if (const long saved = save_on_mount((stand_in_ ? stand_in_ : description_).get()); saved < 0)
    recover(saved);
  has_unsaved_ = false;
  stand_in_ = Fd();
}

long ShareOutput::write_some(std::string_view bytes) {
  was_made_ = false;
  if (is_on_former_mount(description_.get())) return write_to_stand_in(bytes);
  was_made_ = true;
  return sys(SYS_write, description_.get(), bytes.data(), bytes.size());
}

long ShareOutput::write_to_stand_in(std::string_view bytes) {
  if (!stand_in_) {
    const long opened = sys(SYS_open, path_of(file_).c_str(), O_WRONLY | O_CLOEXEC);
    if (opened < 0) return opened;
    stand_in_ = Fd(static_cast<int>(opened));
  }
  ::fcntl(stand_in_.get(), F_SETFL, ::fcntl(description_.get(), F_GETFL) & O_APPEND);
  if (!place_) {
    const long end = sys(SYS_lseek, description_.get(), bytes.size(), SEEK_CUR);
    if (end < 0) return end;
    place_ = end - std::ssize(bytes);
  }
  was_made_ = true;
  const long written = sys(SYS_pwrite64, stand_in_.get(), bytes.data(), bytes.size(), *place_);
  *place_ += std::max(written, 0L);
  return written;
}

void ShareOutput::recover(long error) {
  const MountFailure failure = diagnose(mount_, error);
  if (failure == MountFailure::none) give_up(error);
  // A synchronous write is two requests, and its error may be that of the second.
  const bool is_synchronous = !stand_in_ && ::fcntl(description_.get(), F_GETFL) & O_DSYNC;
  if ((has_unsaved_ && failure != MountFailure::stopped) ||
      (was_made_ && (is_synchronous || !had_no_effect(failure, error))))
    abandon_job(kOutputInDoubt);
  if (!retries_.allow(failure)) give_up(error);
  has_unsaved_ = false;
  stand_in_ = Fd();
  await_mount_and_servers(file_);
}

}  // namespace ahead::run

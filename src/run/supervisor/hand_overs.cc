#include "run/supervisor/hand_overs.h"

#include <fcntl.h>
#include <sys/ioctl.h>

#include "run/supervisor/start/region.h"
#include "wire/local/folder_claims.h"
#include "wire/local/listing_order.h"
#include "wire/protocol/by_inode.h"

namespace ahead::run {
namespace {

// False if they stay the job's, since the mount hears nothing of a folder's locks.
bool move_locks_to_mount(const Description& description, int fd) {
  for (const bool is_flock : {false, true}) {
    const JobsLocks locks{job().settings.stream, description.opened_at,
                          is_flock ? JobsLocks::Kind::flock : JobsLocks::Kind::open_file};
    if (!description.locks[is_flock].taken || ::ioctl(fd, kTakeOverLocks, &locks) == 0) continue;
    if (errno == ENOTTY) return false;
    abandon_job(system_error("cannot hand over a locked file").message);
  }
  return true;
}

void hand_over(Description& description, Fd real) {
  // Nothing changes these while it is frozen, but for a rollback, which puts them back as they are.
  const auto [state, append_end] = [&] {
    const JobLock lock;
    if (description.kernel_fd < 0) description.kernel_fd = real.release();
    return std::pair(description.state, description.appended.end);
  }();
  // The last holder may be killed meanwhile, and `kernel_fd` closed.
  real = Fd(::fcntl(description.kernel_fd, F_DUPFD_CLOEXEC, 0));
  if (!real && errno != EBADF) abandon_job("the supervisor has too many files open");
  const uint64_t offset = state.offset == Description::kAtEnd ? append_end : state.offset;
  const bool is_at_end = offset == Description::kEndLost;
  ::fcntl(real.get(), F_SETFL, state.flags);
  // Only a folder takes this. One that is at its start keeps the mount's small offsets.
  if (description.on_mount != Ino::none && offset != 0)
    ::ioctl(real.get(), kListByCookies, &kCookieSeed);
  // The plain program may lock it unseen. A file refuses this too, and a dead mount everything.
  if (description.on_mount != Ino::none && !(state.flags & O_NONBLOCK))
    ::ioctl(real.get(), kClaimFolder);
  ::lseek(real.get(), is_at_end ? 0 : static_cast<off_t>(offset), is_at_end ? SEEK_END : SEEK_SET);
  const bool has_moved_locks =
      real && description.on_mount != Ino::none && move_locks_to_mount(description, real.get());
  real = Fd();

  const JobLock lock;
  if (has_moved_locks && std::exchange(description.locked, Ino::none) != Ino::none) {
    for (auto& kind : description.locks) kind.taken = false;
    job().locks.forget_owner(description.opened_at);
  }
  description.frozen_after = 0;
  description.is_kernel_file = true;
  job().handed_over_files++;
  job().journal.progress.notify();
  if (description.holders == 0) job().journal.ask_to_close_batch(Journal::Urgency::urgent);
}

}  // namespace

void HandOvers::add(Description& description, Fd real) {
  waiting_.emplace_back(&description, std::move(real));
}

void HandOvers::advance() {
  waiting_.remove_if([this](auto& next) {
    Description* const description = next.first;
    if (description->frozen_after > job().journal.released) return false;
    unfinished_++;
    const auto task = [this, description, real = next.second.release()] {
      hand_over(*description, Fd(real));
      unfinished_--;
    };
    worker_.try_to_start() ? worker_.post(task) : task();
    return true;
  });
}

void close_output_copy(const Description& description) {
  if (description.on_mount == Ino::none) return;
  const int copy = [&] {
    const JobLock lock;
    const Sink* const sink = job().sinks.find(job().settings.id_on_share(description.on_mount));
    return sink && sink->description == description.opened_at ? sink->fd : -1;
  }();
  if (copy >= 0) ::dup3(STDIN_FILENO, copy, O_CLOEXEC);  // which is /dev/null
}

}  // namespace ahead::run

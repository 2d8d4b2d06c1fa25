#include "client/fuse/share/advisory_locks.h"

namespace ahead::client::mount {

AdvisoryLocks::AdvisoryLocks(const std::string& index_path)
    : index_(open_file(index_path, O_RDONLY)) {}

Result<std::unique_ptr<AdvisoryLocks::Held>> AdvisoryLocks::add(Ino ino) {
  AHEAD_TRY(index_);
  const MutexLock lock(mutex_);
  const struct flock range = lock_for(AdvisoryLock::open_on_mount, ino, F_RDLCK);
  if (!counts_.contains(ino) && ::fcntl(index_->get(), F_OFD_SETLK, &range) < 0)
    return system_error("cannot take an advisory lock on a file");
  counts_[ino]++;
  return std::make_unique<Held>(*this, ino);
}

void AdvisoryLocks::remove(Ino ino) {
  const MutexLock lock(mutex_);
  if (--counts_[ino] > 0) return;
  counts_.erase(ino);
  const struct flock range = lock_for(AdvisoryLock::open_on_mount, ino, F_UNLCK);
  ::fcntl(index_->get(), F_OFD_SETLK, &range);
}

bool AdvisoryLocks::is_held(AdvisoryLock kind, Ino ino) const {
  struct flock range = lock_for(kind, ino, F_WRLCK);
  return ::fcntl(index_->get(), F_OFD_GETLK, &range) == 0 && range.l_type != F_UNLCK;
}

}  // namespace ahead::client::mount

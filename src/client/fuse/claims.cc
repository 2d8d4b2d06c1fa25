#include "client/fuse/claims.h"

namespace ahead::client::mount {

Claims::Claims(const std::string& index_path) : index_(open_file(index_path, O_RDONLY)) {}

Result<std::unique_ptr<Claims::Claim>> Claims::add(Ino ino) {
  AHEAD_TRY(index_);
  const std::lock_guard lock(mutex_);
  const struct flock claim = lock_for(FileClaim::open_on_mount, ino, F_RDLCK);
  if (!counts_.contains(ino) && ::fcntl(index_->get(), F_OFD_SETLK, &claim) < 0)
    return system_error("cannot claim a file");
  counts_[ino]++;
  return std::make_unique<Claim>(*this, ino);
}

void Claims::remove(Ino ino) {
  const std::lock_guard lock(mutex_);
  if (--counts_[ino] > 0) return;
  counts_.erase(ino);
  const struct flock claim = lock_for(FileClaim::open_on_mount, ino, F_UNLCK);
  ::fcntl(index_->get(), F_OFD_SETLK, &claim);
}

bool Claims::is_borrowed(Ino ino) const {
  struct flock claim = lock_for(FileClaim::borrowed, ino, F_WRLCK);
  return ::fcntl(index_->get(), F_OFD_GETLK, &claim) == 0 && claim.l_type != F_UNLCK;
}

}  // namespace ahead::client::mount

#include "client/fuse/lookup/unlinks.h"

#include <algorithm>

#include "client/fuse/caller/system_call.h"

namespace ahead::client::mount {

std::shared_ptr<void> Unlinks::begin(Share& share, pid_t thread, Ino folder,
                                     std::string_view name) {
  const std::optional<Ino> ino = share.cache().find_name(folder, name);
  Inode file;
  if (!ino || !share.cache().find_inode(*ino, file) || file.is_folder() || file.links < 2)
    return nullptr;
  const MutexLock lock(mutex_);
  const auto unlink = uncounted_.insert(uncounted_.end(), {file.ino, file.links, thread});
  return {this, [unlink](Unlinks* self) {
            await_turn_of(unlink->thread, [] { return false; });
            const MutexLock ending(self->mutex_);
            self->uncounted_.erase(unlink);
            self->counted_.notify_all();
          }};
}

void Unlinks::await_counting(Share& share, const Inode& shown, pid_t thread) {
  const auto may_count_twice = [&](const Unlink& one) {
    return one.file == shown.ino && shown.links < one.links && one.thread != thread;
  };
  MutexLock lock(mutex_);
  // A colleague may have removed another name, while this unlink waits for the servers.
  while (std::ranges::any_of(uncounted_, may_count_twice) && !share.client().is_cut_off(shown.ino))
    counted_.wait_for(lock, std::chrono::milliseconds(100));
}

}  // namespace ahead::client::mount

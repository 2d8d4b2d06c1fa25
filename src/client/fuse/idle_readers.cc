#include "client/fuse/idle_readers.h"

#include <condition_variable>

#include "client/fuse/operations.h"

namespace ahead::client::mount {
namespace {

void refresh(MountState& mount, OpenInode& open) {
  Inode file;
  if (!mount.share.cache().find_inode(open.ino(), file) || !file.is_file() || open.has_unsaved() ||
      !open.may_pages_lack(file.content_version))
    return;
  // A simulator that has run for days must not crash because a colleague's `cp` overwrote it.
  if (mount.handles.is_running(file.ino)) return;
  drop_old_pages(mount, open, file.content_version);
  tell_size(mount, file.ino);
}

}  // namespace

std::jthread refresh_idle_readers(MountState& mount) {
  return std::jthread([&mount](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any never;
    while (!never.wait_for(lock, stop, std::chrono::seconds(kOpenFileRefreshSeconds),
                           [&] { return stop.stop_requested(); })) {
      for (MountState* user : mount.all_users()) {
        for (const auto& open : user->handles.open_inodes()) refresh(*user, *open);
      }
    }
  });
}

}  // namespace ahead::client::mount

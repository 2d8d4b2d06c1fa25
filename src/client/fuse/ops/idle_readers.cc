#include "client/fuse/ops/idle_readers.h"

#include <condition_variable>

#include "client/fuse/ops/operations.h"
#include "client/fuse/state/other_users.h"

namespace ahead::client::mount {
namespace {

void refresh(MountState& mount, OpenInode& open) {
  Inode file;
  if (!mount.share.cache().find_inode(open.ino(), file) || !file.is_file() || open.has_unsaved() ||
      !open.kernel->may_pages_lack(file.content_version))
    return;
  // A simulator that has run for days must not crash because a colleague's `cp` overwrote it.
  if (does_anybody_run(mount, file.ino)) return;
  drop_old_pages(mount, *open.kernel, file.content_version);
  tell_size(mount, file.ino);
}

// Hints are acted on first, since the answer may take long.
void refresh_all(MountState& mount, const std::vector<Ino>& files) {
  const auto refresh_pages = [&] {
    for (const Ino file : files) {
      if (const auto open = mount.handles.open_inode(file)) refresh(mount, *open);
    }
  };
  refresh_pages();
  if (mount.share.refresh(files)) refresh_pages();
}

std::map<VolumeId, std::vector<Ino>> files_with_pages(MountState& mount) {
  std::map<VolumeId, std::vector<Ino>> files;
  for (const auto& open : mount.handles.open_inodes()) {
    if (open->kernel->may_pages_lack(std::numeric_limits<Version>::max()))
      files[volume_of(open->ino())].push_back(open->ino());
  }
  return files;
}

// Each user's files in each volume have a thread, since any volume may be down.
using Rounds = std::map<std::pair<MountState*, VolumeId>, std::future<void>>;

void begin_rounds(MountState& user, Rounds& rounds) {
  for (auto& [volume, files] : files_with_pages(user)) {
    if (rounds.contains({&user, volume})) continue;
    try {
      rounds.emplace(std::pair(&user, volume),
                     std::async(std::launch::async, refresh_all, std::ref(user), std::move(files)));
    } catch (const std::system_error&) {
      return;  // until a thread can be had
    }
  }
}

}  // namespace

std::jthread refresh_idle_readers(MountState& mount) {
  return std::jthread([&mount](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any never;
    Rounds rounds;
    while (!never.wait_for(lock, stop, std::chrono::seconds(kOpenFileRefreshSeconds),
                           [&] { return stop.stop_requested(); })) {
      std::erase_if(rounds, [](const auto& round) {
        return round.second.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
      });
      for (MountState* user : mount.all_users()) begin_rounds(*user, rounds);
    }
  });
}

}  // namespace ahead::client::mount

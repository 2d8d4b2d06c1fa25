#include "client/mount_state/mount_waits.h"

#include <mutex>

#include "base/log.h"
#include "client/cache/cached_paths.h"

namespace ahead::client {
namespace {

std::mutex source_mutex;
std::function<std::vector<UnplacedWait>(uid_t)> the_source;

}  // namespace

void set_source_of_mount_waits(std::function<std::vector<UnplacedWait>(uid_t)> source) {
  const std::lock_guard lock(source_mutex);
  the_source = std::move(source);
}

std::vector<MountWait> mount_waits_of(uid_t user, const Index& index) {
  std::vector<UnplacedWait> found;
  if (const std::lock_guard lock(source_mutex); the_source) found = the_source(user);
  std::vector<MountWait> waits;
  CachedPaths paths(index);
  for (auto& [ino, wait] : found) {
    const std::string path = paths.of(ino);
    wait.file = wait.file.empty() && !path.empty() ? path : concat(path, "/", wait.file);
    waits.push_back(std::move(wait));
  }
  return waits;
}

}  // namespace ahead::client

#include "client/mount_state/mount_waits.h"

#include <mutex>

#include "base/log.h"
#include "wire/protocol/by_inode.h"

namespace ahead::client {
namespace {

std::mutex source_mutex;
std::function<std::vector<UnplacedWait>(uid_t)> the_source;

std::string cached_path_of(Ino ino, const Index& index) {
  std::string path;
  while (ino != Ino::root && path.size() < kMaxPath) {
    const Ino folder = index.home_of(ino);
    std::string name;
    index.for_each_name(folder, [&](const NameFact& fact) {
      if (fact.ino == ino) name = fact.name;
    });
    if (name.empty()) return concat("/", kByInodeFolder, "/", uint64_t(ino), path);
    path.insert(0, "/" + name);
    ino = folder;
  }
  return path;
}

}  // namespace

void set_source_of_mount_waits(std::function<std::vector<UnplacedWait>(uid_t)> source) {
  const std::lock_guard lock(source_mutex);
  the_source = std::move(source);
}

std::vector<MountWait> mount_waits_of(uid_t user, const Index& index) {
  std::vector<UnplacedWait> found;
  if (const std::lock_guard lock(source_mutex); the_source) found = the_source(user);
  std::vector<MountWait> waits;
  for (auto& [ino, wait] : found) {
    const std::string path = cached_path_of(ino, index);
    wait.file = wait.file.empty() && !path.empty() ? path : concat(path, "/", wait.file);
    waits.push_back(std::move(wait));
  }
  return waits;
}

}  // namespace ahead::client

#include "server/cluster/log_links.h"

#include <dirent.h>
#include <fcntl.h>
#include <unistd.h>

#include <map>

#include "base/durable.h"
#include "server/cluster/etcd/process.h"

namespace ahead::server::cluster {
namespace {

using Folder = std::unique_ptr<DIR, decltype([](DIR* folder) { ::closedir(folder); })>;

std::optional<std::map<std::string, ino_t>> inodes_in(const Folder& folder) {
  std::map<std::string, ino_t> inodes;
  for (;;) {
    errno = 0;
    const dirent* const entry = ::readdir(folder.get());
    if (!entry) return errno == 0 ? std::optional(inodes) : std::nullopt;
    if (entry->d_name[0] != '.') inodes[entry->d_name] = entry->d_ino;
  }
}

// What fails is tried again at the next call.
void refresh(const std::string& originals, const std::string& links) {
  if (::access(links.c_str(), F_OK) != 0 && !make_folder(links)) return;
  const Folder from(::opendir(originals.c_str())), to(::opendir(links.c_str()));
  if (!from || !to) return;
  // In this order, since a blob that arrives meanwhile gets its link second, and must keep it.
  const auto linked = inodes_in(to);
  const auto wanted = inodes_in(from);
  if (!linked || !wanted) return;
  for (const auto& [name, inode] : *wanted) {
    const auto old = linked->find(name);
    if (old != linked->end() && old->second == inode) continue;
    if (old != linked->end()) ::unlinkat(::dirfd(to.get()), name.c_str(), 0);
    if (::linkat(::dirfd(from.get()), name.c_str(), ::dirfd(to.get()), name.c_str(), 0) != 0 &&
        errno == EXDEV) {
      // The log has been given a disk of its own, so any links are to old copies.
      for (const auto& [stale, unused] : *linked) ::unlinkat(::dirfd(to.get()), stale.c_str(), 0);
      return;
    }
  }
  for (const auto& [name, inode] : *linked) {
    if (!wanted->contains(name)) ::unlinkat(::dirfd(to.get()), name.c_str(), 0);
  }
}

}  // namespace

void refresh_log_links(const std::string& data) {
  const std::string member = data + "/cluster/etcd";
  if (!etcd::Process::has_state(member)) return;
  for (const char* part : {"/member/snap", "/member/wal"})
    refresh(member + part, linked_member(data) + part);
  refresh(data + "/cluster/parcels", linked_blobs(data));
}

}  // namespace ahead::server::cluster

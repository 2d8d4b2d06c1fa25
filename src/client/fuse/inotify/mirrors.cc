#include "client/fuse/inotify/mirrors.h"

#include <sys/syscall.h>

#include <cstring>

#include "base/log.h"
#include "client/fuse/kernel/nodes.h"
#include "client/fuse/kernel/raw_replies.h"
#include "wire/local/watch_probe.h"

namespace ahead::client::mount {
namespace {

using Kind = SavedChange::Kind;

pid_t this_thread() { return static_cast<pid_t>(syscall(SYS_gettid)); }

// To watch takes the right to read.
mode_t mode_of(bool is_folder) { return (is_folder ? S_IFDIR : S_IFREG) | 0444; }

bool touch(const std::string& path, Kind kind) {
  if (kind == Kind::close) return bool(Fd(open(path.c_str(), O_WRONLY | O_CLOEXEC)));
  // The kernel reports a new mtime alone as IN_MODIFY, and both times as IN_ATTRIB.
  const timespec times[] = {{.tv_nsec = kind == Kind::content ? UTIME_OMIT : UTIME_NOW},
                            {.tv_nsec = UTIME_NOW}};
  return utimensat(AT_FDCWD, path.c_str(), times, 0) == 0;
}

bool remove_at(const std::string& path, bool is_folder) {
  return unlinkat(AT_FDCWD, path.c_str(), is_folder ? AT_REMOVEDIR : 0) == 0;
}

}  // namespace

uint64_t Mirrors::new_node(bool is_folder) {
  return (last_node_ += 2 * kFolderBit) | (is_folder ? kFolderBit : 0);
}

// /proc/PID/fdinfo shows it, by which the daemon and the job's supervisor know what is watched.
uint64_t Mirrors::inode_number_of(uint64_t node) const {
  const auto mirror = mirrors_.find(node);
  return mirror == mirrors_.end() ? node : static_cast<uint64_t>(mirror->second.key.second);
}

fuse_entry_param Mirrors::entry_for(const MountParts& user, const Inode& watched) {
  const Key key{&user.share, watched.ino};
  const MutexLock lock(mutex_);
  uint64_t& node = nodes_[key];
  if (node == 0) node = new_node(watched.is_folder());
  mirrors_.try_emplace(node, key).first->second.times++;
  const Inode shown{.ino = watched.ino, .mode = mode_of(watched.is_folder()), .links = 1};
  return {.ino = node, .attr = to_stat(shown, 0)};
}

void Mirrors::forget(uint64_t node, uint64_t times) {
  const MutexLock lock(mutex_);
  const auto mirror = mirrors_.find(node);
  if (mirror == mirrors_.end()) return;
  if ((mirror->second.times -= std::min(times, mirror->second.times)) > 0) return;
  nodes_.erase(mirror->second.key);
  mirrors_.erase(mirror);
}

bool Mirrors::intercept(std::span<const char> request) {
  fuse_in_header header;
  if (request.size() < sizeof header) return false;
  std::memcpy(&header, request.data(), sizeof header);
  const char* const arguments = request.data() + sizeof header;
  const bool is_about_name =
      header.opcode == FUSE_LOOKUP || header.opcode == FUSE_UNLINK || header.opcode == FUSE_RMDIR;
  if (!is_mirror(header.nodeid) && (header.nodeid != kByInodeNode || !is_about_name)) return false;
  if (header.opcode == FUSE_FORGET) {
    forget(header.nodeid, reinterpret_cast<const fuse_forget_in*>(arguments)->nlookup);
    return true;
  }
  const MutexLock lock(mutex_);
  const auto play = plays_.find(static_cast<pid_t>(header.pid));
  if (play == plays_.end() && !is_mirror(header.nodeid)) return false;
  answer(header, arguments, play == plays_.end() ? nullptr : &play->second);
  return true;
}

void Mirrors::answer(const fuse_in_header& header, const char* arguments, const Play* play) {
  const uint64_t request = header.unique, node = header.nodeid;
  const auto reply = [&](int error, std::string_view bytes = {}) {
    write_raw_reply(device_, request, error, bytes);
  };
  const fuse_attr_out attributes{
      .attr = {.ino = inode_number_of(node), .mode = mode_of(node & kFolderBit), .nlink = 1}};
  if (header.opcode == FUSE_GETATTR) return reply(0, bytes_of(attributes));
  if (header.opcode == FUSE_GETXATTR) return reply(ENODATA);
  if (header.opcode == FUSE_FLUSH || header.opcode == FUSE_RELEASE) return reply(0);
  if (!play) return reply(EACCES);
  switch (header.opcode) {
    case FUSE_LOOKUP: {
      if (node == kByInodeNode) return give_entry(request, play->mirror);
      const auto phantom = play->phantoms.find(arguments);
      return give_entry(request, phantom == play->phantoms.end() ? 0 : phantom->second);
    }
    case FUSE_MKNOD:
    case FUSE_MKDIR:
      return give_entry(request, new_node(header.opcode == FUSE_MKDIR));
    case FUSE_SETATTR:
      return reply(0, bytes_of(attributes));
    case FUSE_OPEN:
      return reply(0, bytes_of(fuse_open_out{}));
    case FUSE_UNLINK:
    case FUSE_RMDIR:
    case FUSE_RENAME:
      return reply(0);
    default:  // after ENOSYS, the kernel would not ask that of any file again
      return reply(EOPNOTSUPP);
  }
}

void Mirrors::give_entry(uint64_t request, uint64_t node) {
  if (node == 0) return void(write_raw_reply(device_, request, ENOENT));
  const fuse_entry_out entry{
      .nodeid = node,
      .attr = {.ino = inode_number_of(node), .mode = mode_of(node & kFolderBit), .nlink = 1}};
  const auto mirror = mirrors_.find(node);
  if (write_raw_reply(device_, request, 0, bytes_of(entry)) && mirror != mirrors_.end())
    mirror->second.times++;
}

Status MirrorEchoes::play(Ino watched, const std::map<std::string, bool>& phantoms,
                          const std::function<bool(const std::string&)>& call) {
  Mirrors::Play play;
  if (const MutexLock lock(mirrors_.mutex_); true) {
    const auto node = mirrors_.nodes_.find({&mount_.share, watched});
    if (node == mirrors_.nodes_.end()) return {};
    play.mirror = node->second;
    for (const auto& [name, is_folder] : phantoms)
      play.phantoms[name] = mirrors_.new_node(is_folder);
  }
  const std::string path = concat(mount_.self_access.mount_path(), "/", kByInodeFolder, "/",
                                  kMirrorPrefix, mount_.share.user().uid, "-", uint64_t(watched));
  return mount_.self_access.visit([&] {
    MutexLock lock(mirrors_.mutex_);
    mirrors_.plays_[this_thread()] = std::move(play);
    lock.unlock();
    const int error = call(path) ? 0 : errno;
    lock.lock();
    mirrors_.plays_.erase(this_thread());
    return (errno = error) == 0;
  });
}

Status MirrorEchoes::new_name(const Folder& folder, const std::string& name, bool is_folder,
                              const std::string& former_name) {
  std::map<std::string, bool> phantoms;
  if (!former_name.empty()) phantoms[former_name] = is_folder;
  return play(folder.ino, phantoms, [&](const std::string& mirror) {
    const std::string path = concat(mirror, "/", name);
    if (!former_name.empty())
      return rename(concat(mirror, "/", former_name).c_str(), path.c_str()) == 0;
    return (is_folder ? mkdir(path.c_str(), 0) : mknod(path.c_str(), S_IFREG, 0)) == 0;
  });
}

Status MirrorEchoes::removed_name(const Folder& folder, const std::string& name, bool is_folder) {
  return play(folder.ino, {{name, is_folder}}, [&](const std::string& mirror) {
    return remove_at(concat(mirror, "/", name), is_folder);
  });
}

Status MirrorEchoes::change(const Folder& folder, const std::string& name, Ino ino, Kind kind) {
  Inode changed;
  const bool is_folder = mount_.share.cache().find_inode(ino, changed) && changed.is_folder();
  return play(folder.ino, {{name, is_folder}},
              [&](const std::string& mirror) { return touch(concat(mirror, "/", name), kind); });
}

Status MirrorEchoes::change(Ino file, Kind kind) {
  return play(file, {}, [&](const std::string& mirror) { return touch(mirror, kind); });
}

// The removal takes its folder's lock, so it is made in the daemon's own. The kernel tells of an
// inode's end only once it has no other entry, and drops the one whose look-up fails.
Status MirrorEchoes::end(Ino ino, bool is_folder, const std::map<std::string, bool>& names) {
  return play(ino, names, [&](const std::string& mirror) {
    for (const auto& [name, was_folder] : names) remove_at(concat(mirror, "/", name), was_folder);
    const auto exchange_node = [this](uint64_t node) {
      const MutexLock lock(mirrors_.mutex_);
      return std::exchange(mirrors_.plays_.at(this_thread()).mirror, node);
    };
    const uint64_t node = exchange_node(0);
    kernel_inode(mirror);
    exchange_node(node);
    return remove_at(concat(mount_.self_access.mount_path(), "/", private_folder(), "/ended", node),
                     is_folder);
  });
}

}  // namespace ahead::client::mount

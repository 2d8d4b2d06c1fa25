#include "run/runtime/syscalls/former_sockets.h"

#include <sys/socket.h>

#include "run/runtime/kernel/folder_reader.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/vfs/path.h"

namespace ahead::run {
namespace {

void set_path_in_proc(Path& path, std::string_view pid, std::string_view rest) {
  path.assign("/proc/"), path.append(pid), path.append(rest);
}

bool is_users_supervisor(const char* pid, Path& path) {
  set_path_in_proc(path, pid, "/comm");
  const OwnedFd file(open_own(path.c_str(), O_RDONLY));
  struct stat status;
  char name[16];
  const long length = sys(SYS_read, file.get(), name, sizeof name);
  return length > 0 && std::string_view(name, length) == "ahead-job\n" &&
         sys(SYS_fstat, file.get(), &status) == 0 && status.st_uid == sys(SYS_geteuid);
}

// Another share may have a socket of that number, but not of that time too.
bool is_former_self(int folder, const char* link, const Inode& socket) {
  struct statx kept;
  return sys(SYS_statx, folder, link, AT_STATX_DONT_SYNC, STATX_BASIC_STATS, &kept) == 0 &&
         S_ISSOCK(kept.stx_mode) && Ino{kept.stx_ino} == socket.ino &&
         device_number(kept.stx_dev_major, kept.stx_dev_minor) != job().settings.device &&
         to_time(timespec{kept.stx_mtime.tv_sec, kept.stx_mtime.tv_nsec}) == socket.mtime;
}

}  // namespace

void keep_bound_socket(const char* path) {
  const MayWaitOnMount waiting;
  const OwnedFd kept(open_own(path, O_PATH | O_NOFOLLOW));
  if (kept.get() < 0) return;
  retry_on_restart([&] {
    return deliver_to_supervisor({.is_bound_socket = true}, static_cast<int>(kept.get()));
  });
}

bool find_former_socket(Ino socket, sockaddr_un& address) {
  Inode inode;
  if (!program().cache.find_inode(socket, inode)) return false;
  Path path;
  for (FolderReader processes("/proc"); const char* pid = processes.next();) {
    if (!is_users_supervisor(pid, path)) continue;
    set_path_in_proc(path, pid, "/fd/");
    for (FolderReader files(path.c_str()); const char* number = files.next();) {
      if (!is_former_self(files.fd(), number, inode)) continue;
      path.append(number);
      address = {.sun_family = AF_UNIX};
      return path.text().copy(address.sun_path, sizeof address.sun_path - 1), true;
    }
  }
  return false;
}

}  // namespace ahead::run

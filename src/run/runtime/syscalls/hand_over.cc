#include "run/runtime/syscalls/hand_over.h"

#include "run/runtime/mm/leases.h"
#include "run/runtime/syscalls/epoll.h"
#include "run/runtime/syscalls/offsets.h"
#include "run/runtime/syscalls/pipes.h"
#include "run/runtime/vfs/local.h"
#include "run/runtime/vfs/path.h"

namespace ahead::run {

using Kind = Descriptor::Kind;

long hand_over_descriptor(int fd) {
  AHEAD_PASS(hand_over_epoll(fd));
  if (descriptor(fd).kind == Kind::pipe) return make_pipe_real(fd);
  const Descriptor& file = descriptor(fd);
  if (!file.is_ours()) return 0;
  AHEAD_PASS(replace_stand_in(fd));
  AHEAD_PASS(break_leases(file));
  uint64_t offset;
  AHEAD_PASS(current_offset(fd, offset));
  AHEAD_PASS(wait_until_files_committed("passing a descriptor"));
  if (file.kind == Kind::share) {
    Path path;
    set_path_by_inode(path, file.ino);
    const OwnedFd opened(sys(SYS_open, path.c_str(), file.flags()));
    AHEAD_PASS(opened.get());
    for (int other = 0; other < program().descriptor_end; other++) {
      const Descriptor& same = descriptor(other);
      if (other == fd || (file.shared ? same.shared == file.shared
                                      : file.dup_group && same.dup_group == file.dup_group))
        sys(SYS_dup2, opened.get(), other);
    }
  }
  sys(SYS_lseek, fd, offset, SEEK_SET);
  return 0;
}

}  // namespace ahead::run

#include "run/runtime/vfs/snapshots.h"

#include <sys/mman.h>

#include "fs/snapshot.h"

namespace ahead::run {

long guess_snapshot_id(Ino file, uint32_t& id) {
  id = 0;
  if (!is_frozen(file)) return 0;
  Inode inode;
  AHEAD_PASS(read_and_guess(file, Aspect::access, inode));
  id = snapshot_id_of(inode);
  return 0;
}

long require_snapshot(Ino folder, uint32_t id) {
  if (id == 0 || !is_frozen(folder)) return 0;
  uint32_t now;
  AHEAD_PASS(guess_snapshot_id(folder, now));
  if (now == id) return 0;
  thread().is_worth_a_new_walk = false;
  return -ESTALE;
}

bool reads_deleted_snapshot(const SyscallArgs& call) {
  constexpr long kReading[] = {SYS_read,     SYS_pread64,   SYS_readv,          SYS_preadv,
                               SYS_preadv2,  SYS_getdents,  SYS_getdents64,     SYS_fstat,
                               SYS_lseek,    SYS_fgetxattr, SYS_flistxattr,     SYS_splice,
                               SYS_sendfile, SYS_mmap,      SYS_copy_file_range};
  const int which = call.number == SYS_sendfile ? 1 : call.number == SYS_mmap ? 4 : 0;
  const int fd = static_cast<int>(call.arguments[which]);
  if (fd < 0 || fd >= program().descriptor_end) return false;
  const Descriptor& file = program().descriptors[fd];
  if (file.snapshot_id == 0 || std::ranges::count(kReading, call.number) == 0) return false;
  if (call.number == SYS_mmap && call.arguments[3] & MAP_ANONYMOUS) return false;
  Inode now;
  return program().cache.find_inode(file.ino, now) && snapshot_id_of(now) > file.snapshot_id;
}

}  // namespace ahead::run

#include <dirent.h>

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/syscalls/io.h"
#include "run/runtime/vfs/listing.h"
#include "run/runtime/vfs/local.h"

namespace ahead::run {
namespace {

constexpr size_t kNameAt = offsetof(dirent64, d_name);

// Each returns how many bytes it has filled, and moves `offset` on.
long read_shared_folder(Ino folder, std::span<char> buffer, uint64_t& offset) {
  if (offset == kLastCookie) return 0;
  Inode inode;
  AHEAD_PASS(read_unguessed(folder, inode));
  if (inode.links == 0) {
    AHEAD_PASS(read_and_guess(folder, Aspect::access, inode));
    if (inode.links == 0) return -ENOENT;
  }
  std::span<const FolderEntry> entries;
  AHEAD_PASS(list_folder(folder, offset == 0, entries));
  UserBuffer room(buffer);
  size_t used = 0, good = 0;
  auto next = std::ranges::upper_bound(entries, offset, {}, &FolderEntry::cookie);
  for (; next != entries.end(); ++next) {
    const std::string_view name = next->listed->name();
    const size_t size = (kNameAt + name.size() + 8) & ~size_t{7};
    if (used + size > buffer.size()) return used > 0 ? static_cast<long>(used) : -EINVAL;
    // A page at a time.
    if (used + size > good) good = std::max(room.fit(used + kPage), 0L);
    if (used + size > good) return used > 0 ? static_cast<long>(used) : -EFAULT;
    auto* entry = reinterpret_cast<dirent64*>(buffer.data() + used);
    entry->d_ino = static_cast<uint64_t>(next->listed->ino);
    entry->d_off = offset = next + 1 == entries.end() ? kLastCookie : next->cookie;
    entry->d_reclen = size;
    entry->d_type = next->listed->type;
    buffer[used + kNameAt + name.copy(&buffer[used + kNameAt], name.size())] = '\0';
    used += size;
  }
  return used;
}

long read_local_folder(int fd, std::span<char> buffer, uint64_t& offset) {
  if (offset == 0) AHEAD_PASS(await_held_names(descriptor(fd).id));
  AHEAD_PASS(sys(SYS_lseek, fd, offset, SEEK_SET));
  const long used = sys(SYS_getdents64, fd, buffer.data(), buffer.size());
  for (long at = 0; at < used;) {
    const auto* entry = reinterpret_cast<const dirent64*>(buffer.data() + at);
    offset = entry->d_off;
    at += entry->d_reclen;
  }
  return used;
}

}  // namespace

long sys_getdents64(int fd, char* buffer, unsigned size) {
  Descriptor& folder = descriptor(fd);
  if (!folder.is_ours()) return sys(SYS_getdents64, fd, buffer, size);
  if (folder.flags() & O_PATH) return -EBADF;
  if (!folder.is_folder) return -ENOTDIR;
  uint64_t offset;
  AHEAD_PASS(get_offset(folder, offset));
  const long used = folder.kind == Descriptor::Kind::share
                        ? read_shared_folder(folder.ino, {buffer, size}, offset)
                        : read_local_folder(fd, {buffer, size}, offset);
  if (used > 0) AHEAD_PASS(set_offset(folder, offset));
  return used;
}

}  // namespace ahead::run

#include <dirent.h>

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/syscalls/io.h"
#include "run/runtime/vfs/listing.h"
#include "run/runtime/vfs/local.h"
#include "run/runtime/vfs/proc_view.h"

namespace ahead::run {
namespace {

constexpr size_t kNameAt = offsetof(dirent64, d_name);

size_t size_of(const FolderEntry& entry) {
  return (kNameAt + entry.listed->name().size() + 8) & ~size_t{7};
}

// An offset cannot tell apart names that have the same cookie, so they are returned together or
// not at all, and only the last of them moves the offset on.
long copy_entries(std::span<const FolderEntry> entries, std::span<char> buffer, uint64_t& offset) {
  UserBuffer room(buffer);
  size_t used = 0, good = 0;
  auto next = std::ranges::upper_bound(entries, offset, {}, &FolderEntry::cookie);
  while (next != entries.end()) {
    size_t needed = used;
    auto end = next;
    for (; end != entries.end() && end->cookie == next->cookie; ++end) needed += size_of(*end);
    if (needed > buffer.size()) return used > 0 ? static_cast<long>(used) : -EINVAL;
    // The program's memory is tried a page at a time.
    if (needed > good) good = std::max(room.fit(needed + kPage), 0L);
    if (needed > good) return used > 0 ? static_cast<long>(used) : -EFAULT;
    for (; next != end; used += size_of(*next++)) {
      if (next + 1 == end) offset = end == entries.end() ? kLastCookie : next->cookie;
      const std::string_view name = next->listed->name();
      auto* entry = reinterpret_cast<dirent64*>(buffer.data() + used);
      entry->d_ino = static_cast<uint64_t>(next->listed->ino);
      entry->d_off = static_cast<off_t>(offset);
      entry->d_reclen = size_of(*next);
      entry->d_type = next->listed->type;
      buffer[used + kNameAt + name.copy(&buffer[used + kNameAt], name.size())] = '\0';
    }
  }
  return static_cast<long>(used);
}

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
  return copy_entries(entries, buffer, offset);
}

long read_local_folder(int fd, std::span<char> buffer, uint64_t& offset) {
  if (descriptor(fd).proc.lists_ids()) return list_proc_folder(fd, buffer, offset);
  const Descriptor& folder = descriptor(fd);
  if (folder.zone == Zone::own && job().local.inos.assign(folder.id) != Ino::none) {
    if (offset == kLastCookie) return 0;
    std::span<const FolderEntry> entries;
    AHEAD_PASS(list_local_folder(fd, offset == 0, entries));
    return copy_entries(entries, buffer, offset);
  }
  // Where others make names too, the kernel lists them all, once ours are there.
  if (offset == 0) AHEAD_PASS(await_held_names(folder.id) ?: verify_listing(fd));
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

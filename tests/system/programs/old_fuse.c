// Preloaded, it makes the kernel seem like Linux 6.1 to a FUSE daemon, but for its version, as a
// vendor's may.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <unistd.h>

ssize_t read(int file, void* buffer, size_t size) {
  ssize_t (*real_read)(int, void*, size_t) = dlsym(RTLD_NEXT, "read");
  const ssize_t length = real_read(file, buffer, size);
  struct fuse_in_header* header = buffer;
  if (length > (ssize_t)sizeof *header && header->len == length && header->opcode == FUSE_INIT)
    ((struct fuse_init_in*)(header + 1))->flags2 &= 3;
  return length;
}

// It sends a copy of each page, and waits for none.
int sync_file_range(int file, off64_t offset, off64_t length, unsigned flags) {
  int (*real)(int, off64_t, off64_t, unsigned) = dlsym(RTLD_NEXT, "sync_file_range");
  return real(file, offset, length, flags & SYNC_FILE_RANGE_WRITE);
}

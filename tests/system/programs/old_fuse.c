// Preloaded, it shows a FUSE daemon the protocol of Linux 6.1.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <linux/fuse.h>
#include <unistd.h>

ssize_t read(int file, void* buffer, size_t size) {
  ssize_t (*real_read)(int, void*, size_t) = dlsym(RTLD_NEXT, "read");
  const ssize_t length = real_read(file, buffer, size);
  struct fuse_in_header* header = buffer;
  if (length > (ssize_t)sizeof *header && header->len == length && header->opcode == FUSE_INIT)
    ((struct fuse_init_in*)(header + 1))->minor = 37;
  return length;
}

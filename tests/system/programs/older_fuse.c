// For LD_PRELOAD: the kernel seems to offer the FUSE protocol of Linux 4.18, and no more.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <linux/fuse.h>
#include <unistd.h>

ssize_t read(int fd, void* buffer, size_t size) {
  static __typeof__(read)* next;
  if (!next) next = dlsym(RTLD_NEXT, "read");
  const ssize_t got = next(fd, buffer, size);
  struct fuse_in_header* header = buffer;
  struct fuse_init_in* offer = (void*)(header + 1);
  if (got == sizeof *header + sizeof *offer && header->len == got && header->opcode == FUSE_INIT) {
    offer->minor = 27;
    offer->flags &= 2 * FUSE_ABORT_ERROR - 1;
    offer->flags2 = 0;
  }
  return got;
}

// Preloaded into the daemon. The thread that hears of a writer's last close stalls for 50 ms.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <stdio.h>
#include <unistd.h>

ssize_t read(int fd, void* buffer, size_t size) {
  static __typeof__(read)* next;
  if (!next) next = dlsym(RTLD_NEXT, "read");
  const ssize_t got = next(fd, buffer, size);
  const struct fuse_in_header* header = buffer;
  const struct fuse_release_in* release = (const void*)(header + 1);
  if (got == sizeof *header + sizeof *release && header->len == got &&
      header->opcode == FUSE_RELEASE && (release->flags & O_ACCMODE) != O_RDONLY) {
    fputs("held up\n", stderr);
    usleep(50000);
  }
  return got;
}

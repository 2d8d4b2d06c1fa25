// Preloaded into a server, it makes each read or sync of a file in its store wait while the file that HUNG names exists.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static void await_disk(int fd) {
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "/data/")) return;
  while (access(getenv("HUNG"), F_OK) == 0) usleep(20000);
}

ssize_t pread(int fd, void* bytes, size_t count, off_t offset) {
  await_disk(fd);
  return syscall(SYS_pread64, fd, bytes, count, offset);
}

ssize_t pread64(int fd, void* bytes, size_t count, off_t offset) { return pread(fd, bytes, count, offset); }

int fdatasync(int fd) {
  await_disk(fd);
  return syscall(SYS_fdatasync, fd);
}

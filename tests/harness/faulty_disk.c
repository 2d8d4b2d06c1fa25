// Preloaded into a server, it makes syncs slow or makes them hang. While the file that SYNC_FAULT
// names exists, it holds a number of milliseconds and a part of a path, such as "1000 /store/". Each
// sync of a path with that part then takes so long, or until the file is removed. READ_FAULT does
// the same for pread.
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static void delay(const char* variable, int fd) {
  const char* fault = getenv(variable);
  FILE* file = fault ? fopen(fault, "re") : NULL;
  if (!file) return;
  long left = 0;
  char part[64] = "", link[64], path[4096] = "";
  const int fields = fscanf(file, "%ld %63s", &left, part);
  fclose(file);
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (fields != 2 || readlink(link, path, sizeof path - 1) < 0 || !strstr(path, part)) return;
  for (; left > 0 && access(fault, F_OK) == 0; left -= 20) usleep(20000);
}

int fdatasync(int fd) {
  delay("SYNC_FAULT", fd);
  return syscall(SYS_fdatasync, fd);
}

ssize_t pread(int fd, void* buffer, size_t size, off_t at) {
  const int before = errno;
  delay("READ_FAULT", fd);
  errno = before;
  return syscall(SYS_pread64, fd, buffer, size, at);
}

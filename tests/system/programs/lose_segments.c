// Preloaded, it deletes 600 files of a client's cache as soon as they are made, once LOSE_IF exists.
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int open(const char* path, int flags, ...) {
  static int lost;
  va_list rest;
  va_start(rest, flags);
  const int file = openat(AT_FDCWD, path, flags, va_arg(rest, int));
  va_end(rest);
  if (file >= 0 && (flags & O_CREAT) && strstr(path, "/state/cache/") &&
      atoi(strrchr(path, '/') + 1) > 0 && lost < 600 && access(LOSE_IF, F_OK) == 0)
    lost += unlink(path) == 0;
  return file;
}

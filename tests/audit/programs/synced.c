// Preloaded into a server, notes on each file how much of it has been synced. Cutting files back
// to that length after a kill is a power loss, for a program that only appends to them.
#define _GNU_SOURCE
#include <stdio.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/xattr.h>
#include <unistd.h>

int fsync(int descriptor) {
  struct stat before;
  if (fstat(descriptor, &before) != 0 || syscall(SYS_fsync, descriptor) != 0) return -1;
  char size[24];
  fsetxattr(descriptor, "user.synced", size, sprintf(size, "%ld", before.st_size), 0);
  return 0;
}

int fdatasync(int descriptor) { return fsync(descriptor); }

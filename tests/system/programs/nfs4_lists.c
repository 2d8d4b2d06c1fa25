// Stands in for an NFSv4 mount, when preloaded: a file's user.nfs4 shows as its system.nfs4_acl.
// The value "fail" cannot be read.
#define _GNU_SOURCE
#include <errno.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static const char kShown[] = "system.nfs4_acl", kStored[] = "user.nfs4";

ssize_t getxattr(const char* path, const char* name, void* value, size_t size) {
  const ssize_t length =
      syscall(SYS_getxattr, path, strcmp(name, kShown) ? name : kStored, value, size);
  if (length == 4 && size >= 4 && memcmp(value, "fail", 4) == 0) return errno = EIO, -1;
  return length;
}

ssize_t listxattr(const char* path, char* names, size_t size) {
  if (syscall(SYS_getxattr, path, kStored, NULL, 0) < 0)
    return syscall(SYS_listxattr, path, names, size);
  if (size >= sizeof kShown) memcpy(names, kShown, sizeof kShown);
  return sizeof kShown;
}

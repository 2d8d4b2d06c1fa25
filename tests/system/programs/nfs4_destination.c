// Stands in for an NFSv4 mount, when preloaded: every file shows a list, and takes no POSIX one.
#include <errno.h>
#include <string.h>
#include <sys/types.h>

static const char kName[] = "system.nfs4_acl";
// One entry, which allows OWNER@ everything.
static const char kList[] = "\0\0\0\1\0\0\0\0\0\0\0\0\0\0\0\x67\0\0\0\6OWNER@\0";

static ssize_t give(void* room, size_t size, const char* bytes, size_t length) {
  if (size >= length) memcpy(room, bytes, length);
  return (ssize_t)length;
}

ssize_t listxattr(const char* path, char* names, size_t size) {
  return give(names, size, kName, sizeof kName);
}

ssize_t getxattr(const char* path, const char* name, void* value, size_t size) {
  if (strcmp(name, kName) == 0) return give(value, size, kList, sizeof kList);
  return errno = EOPNOTSUPP, -1;
}

int setxattr(const char* path, const char* name, const void* value, size_t size, int flags) {
  return errno = EOPNOTSUPP, -1;
}

// Preloaded, it denies a program the newer way to mount, as the kernel does to users but root.
#include <errno.h>

int fsopen(const char* name, unsigned flags) {
  errno = EPERM;
  return -1;
}

#ifdef NO_NAMESPACES
int unshare(int flags) {
  errno = EPERM;
  return -1;
}
#endif

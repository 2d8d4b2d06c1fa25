// Preloaded, it denies a program the newer way to mount, as the kernel does to users but root.
#include <errno.h>
#include <linux/sched.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsopen(const char* name, unsigned flags) {
  errno = EPERM;
  return -1;
}

#ifndef ANY_NAMESPACE
// Nor may they have a mount namespace without a user namespace, and some may have neither.
int unshare(int flags) {
  if (HAS_USER_NAMESPACES && (flags & CLONE_NEWUSER)) return syscall(SYS_unshare, flags);
  errno = EPERM;
  return -1;
}
#endif

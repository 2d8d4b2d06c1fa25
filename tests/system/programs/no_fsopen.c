// Preloaded, it denies a program the newer way to mount, as the kernel does to users but root.
#include <errno.h>
#include <linux/sched.h>
#include <sys/syscall.h>

long syscall(long number, long a, long b, long c, long d, long e, long f) {
  register long r10 __asm__("r10") = d, r8 __asm__("r8") = e, r9 __asm__("r9") = f;
  long result = -EPERM;
  if (number != SYS_fsopen)
    __asm__ volatile("syscall"
                     : "=a"(result)
                     : "a"(number), "D"(a), "S"(b), "d"(c), "r"(r10), "r"(r8), "r"(r9)
                     : "rcx", "r11", "memory");
  if (result >= 0 || result < -4095) return result;
  errno = (int)-result;
  return -1;
}

#ifndef ANY_NAMESPACE
// Nor may they have a mount namespace without a user namespace, and some may have neither.
int unshare(int flags) {
  if (HAS_USER_NAMESPACES && (flags & CLONE_NEWUSER))
    return (int)syscall(SYS_unshare, flags, 0, 0, 0, 0, 0);
  errno = EPERM;
  return -1;
}
#endif

// Preloaded into a server, it sets the machine's time of day back by as many seconds as the symlink
// STEP_LINK says. Unlike ahead-skewed-clock.so it also does what the kernel would to a wait that ends
// at a time of day: that ends when the clock, as it then is, gets there.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static long kernel(long number, const long* a) {
  static long (*real)(long, ...);
  if (!real) real = dlsym(RTLD_NEXT, "syscall");
  return real(number, a[0], a[1], a[2], a[3], a[4], a[5]);
}

static long step(void) {
  const int error = errno;
  char target[32] = "";
  const long seconds = readlink(getenv("STEP_LINK"), target, sizeof target - 1) > 0 ? atol(target) : 0;
  errno = error;
  return seconds;
}

int clock_gettime(clockid_t clock, struct timespec* now) {
  if (kernel(SYS_clock_gettime, (long[6]){clock, (long)now}) != 0) return -1;
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) now->tv_sec -= step();
  return 0;
}

int gettimeofday(struct timeval* now, void* zone) {
  struct timespec precise;
  clock_gettime(CLOCK_REALTIME, &precise);
  *now = (struct timeval){precise.tv_sec, precise.tv_nsec / 1000};
  return 0;
}

long syscall(long number, ...) {
  long a[6];
  va_list list;
  va_start(list, number);
  for (int i = 0; i < 6; i++) a[i] = va_arg(list, long);
  va_end(list);
  if (number != SYS_futex || !(a[1] & FUTEX_CLOCK_REALTIME) || !a[3]) return kernel(number, a);
  const struct timespec end = *(struct timespec*)a[3];
  for (;;) {
    const long before = step();
    const struct timespec true_end = {end.tv_sec + before, end.tv_nsec};
    a[3] = (long)&true_end;
    const long result = kernel(number, a);
    if (result == 0 || errno != ETIMEDOUT || step() == before) return result;
  }
}

// Preloaded into a daemon, sets its CLOCK_BOOTTIME back by as many nanoseconds as the symlink
// STOOD_STILL says, as in a virtual machine that has been paused for that long.
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec* now) {
  const long long second = 1000000000;
  char lost[32] = "";
  if (syscall(SYS_clock_gettime, clock, now) != 0) return -1;
  if (clock != CLOCK_BOOTTIME || readlink(getenv("STOOD_STILL"), lost, sizeof lost - 1) < 0)
    return 0;
  const long long shown = now->tv_sec * second + now->tv_nsec - atoll(lost);
  *now = (struct timespec){shown / second, shown % second};
  return 0;
}

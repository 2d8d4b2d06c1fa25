// Preloaded into a program, moves its time of day by AHEAD_SKEW seconds, or by as many as the
// symlink AHEAD_SKEW_LINK says at the moment. (libfaketime would also move timers on the monotonic
// clock, so that they fire at once or minutes late.)
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec* now) {
  if (syscall(SYS_clock_gettime, clock, now) != 0) return -1;
  if (clock != CLOCK_REALTIME && clock != CLOCK_REALTIME_COARSE) return 0;
  const char *skew = getenv("AHEAD_SKEW"), *link = getenv("AHEAD_SKEW_LINK");
  char target[32] = "";
  if (link && readlink(link, target, sizeof target - 1) > 0) skew = target;
  if (!skew) return 0;
  const long second = 1000000000, whole = atol(skew);
  const long rest = second + now->tv_nsec + (long)((atof(skew) - (double)whole) * 1e9);
  *now = (struct timespec){now->tv_sec + whole - 1 + rest / second, rest % second};
  return 0;
}

int gettimeofday(struct timeval* now, void* zone) {
  (void)zone;
  struct timespec precise;
  clock_gettime(CLOCK_REALTIME, &precise);
  *now = (struct timeval){precise.tv_sec, precise.tv_nsec / 1000};
  return 0;
}

time_t time(time_t* also) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  if (also) *also = now.tv_sec;
  return now.tv_sec;
}

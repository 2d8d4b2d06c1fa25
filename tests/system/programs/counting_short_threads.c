// counting_short_threads COUNT: counts signal 62 in threads that keep blocking it, until they end with it blocked.
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static atomic_int count;
static sigset_t set;

static void count_one(int signal) { count++; }

static void* open_for_a_moment(void* unused) {
  pthread_sigmask(SIG_UNBLOCK, &set, 0), pthread_sigmask(SIG_BLOCK, &set, 0);
  return unused;
}

int main(int argc, char** words) {
  signal(62, count_one);
  sigemptyset(&set), sigaddset(&set, 62), sigprocmask(SIG_BLOCK, &set, 0);
  printf("%d\n", getpid()), fflush(stdout);
  for (time_t news = time(0), seen = 0; count < atoi(words[1]) && time(0) < news + 20;) {
    pthread_t thread;
    pthread_create(&thread, 0, open_for_a_moment, 0), pthread_join(thread, 0);
    if (count > seen) seen = count, news = time(0);
  }
  printf("%d\n", count);
}

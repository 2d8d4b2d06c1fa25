// counting_under_chaos STOP-FILE EXPECTED: counts signal 62 while three threads make files, and one of them keeps blocking it.
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static atomic_int count, made;

static void count_one(int signal) { count++; }

static void make_file(void) {
  char name[16];
  sprintf(name, "%d", made++ % 50);
  close(creat(name, 0644)), poll(0, 0, 1);
}

static void* keep_making(void* unused) {
  for (;;) make_file();
}

int main(int argc, char** words) {
  signal(62, count_one);
  pthread_t thread;
  pthread_create(&thread, 0, keep_making, 0), pthread_create(&thread, 0, keep_making, 0);
  printf("%d\n", getpid()), fflush(stdout);
  sigset_t set;
  sigemptyset(&set), sigaddset(&set, 62);
  while (access(words[1], F_OK) < 0) sigprocmask(SIG_BLOCK, &set, 0), make_file(), sigprocmask(SIG_UNBLOCK, &set, 0);
  // By the clock, since each signal that is still on its way cuts a sleep short.
  for (const time_t end = time(0) + 40; count < atoi(words[2]) && time(0) < end;) usleep(100000);
  for (int turn = 0; turn < 20; turn++) usleep(100000);
  printf("%d\n", count);
}

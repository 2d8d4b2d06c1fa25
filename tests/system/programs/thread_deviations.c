// thread_deviations nesting|inheritance|crowd: something that a job does otherwise than Linux.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static atomic_int calls, depth, deepest;

static void raise_again(int number) {
  if (++depth > deepest) deepest = depth;
  if (++calls < 3) kill(getpid(), number), usleep(1000);
  depth--;
}

static int nesting(void) {
  signal(64, raise_again), kill(getpid(), 64);
  while (calls < 3) usleep(1000);
  return deepest;
}

static pthread_mutex_t mutex;

static void* wait_urgently(void* unused) {
  pthread_setschedparam(pthread_self(), SCHED_FIFO, &(struct sched_param){1});
  pthread_mutex_lock(&mutex);
  return 0;
}

static int effective_priority(void) {
  int priority = 0;
  FILE* status = fopen("/proc/thread-self/stat", "r");
  if (fscanf(status, "%*d %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %d", &priority) != 1) exit(2);
  return fclose(status), priority;
}

// Whether the holder of a mutex gets the real-time priority of a thread that waits for it.
static int inheritance(void) {
  pthread_mutexattr_t kind;
  pthread_t waiter;
  pthread_mutexattr_init(&kind), pthread_mutexattr_setprotocol(&kind, PTHREAD_PRIO_INHERIT);
  pthread_mutex_init(&mutex, &kind), pthread_mutex_lock(&mutex), pthread_create(&waiter, 0, wait_urgently, 0);
  for (int turn = 0; turn < 300 && effective_priority() >= 0; turn++) usleep(10000);
  return effective_priority() < 0;
}

static void count_one(int number) { calls++; }

static void* sleep_on(void* unused) {
  for (;;) pause();
}

// Sixty threads take signal 62, while the first makes files until it gets signal 61.
static int crowd(void) {
  pthread_t thread;
  sigset_t set, pending;
  sigemptyset(&set), sigaddset(&set, 61), sigprocmask(SIG_BLOCK, &set, 0), signal(62, count_one);
  for (int made = 0; made < 100; made++) pthread_create(&thread, 0, sleep_on, 0);
  printf("%d\n", getpid()), fflush(stdout);
  while (sigpending(&pending), !sigismember(&pending, 61)) close(creat("file", 0644)), usleep(5000);
  for (int before = -1; before != calls;) {
    before = calls;
    for (int turn = 0; turn < 20; turn++) usleep(100000);
  }
  return calls;
}

int main(int count, char** words) {
  printf("%d\n", !strcmp(words[1], "nesting") ? nesting() : !strcmp(words[1], "inheritance") ? inheritance() : crowd());
}

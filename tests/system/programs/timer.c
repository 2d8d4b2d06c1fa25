// Sets a timer for one ring, just before a guess, and counts the rings.
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

static atomic_int rings;
static void count(int number) { rings++; }
static void* idle(void* unused) {
  for (;;) pause();
}

int main(void) {
  signal(SIGRTMIN + 1, count);
  pthread_t thread;
  for (int i = 0; i < 3; i++) pthread_create(&thread, 0, idle, 0);
  timer_t timer;
  timer_create(CLOCK_MONOTONIC,
               &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGRTMIN + 1},
               &timer);
  int twice = 0;
  for (int round = 0; round < 1000; round++) {
    char byte;
    if (read(0, &byte, 1) < 0) return 1;  // so that the next guess takes a new checkpoint
    rings = 0;
    timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 1000 + round * 150}, 0);
    struct stat status;
    stat("header", &status);
    while (!rings) usleep(200);
    usleep(1000);
    twice += rings > 1;
  }
  printf("%d of 1000 rang twice\n", twice);
}

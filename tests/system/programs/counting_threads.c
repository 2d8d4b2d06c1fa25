// counting_threads PID-FILE: counts signal 64, while one thread waits for the server and another for that one.
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

static atomic_int count;

static void count_one(int signal) { count++; }

static void* keep_calling(void* unused) {
  for (;;) close(-1), usleep(20000);
}

int main(int argc, char** words) {
  signal(64, count_one);
  FILE* file = fopen(words[1], "w");
  fprintf(file, "%d", getpid()), fclose(file);
  pthread_t thread;
  pthread_create(&thread, 0, keep_calling, 0);
  puts("ready"), fflush(stdout), getchar();
  mkdir("folder", 0755), kill(getpid(), SIGCHLD);  // which waits until that is saved
  for (int turn = 0; turn < 1000 && count < 12; turn++) usleep(10000);
  printf("%d\n", count);
}

// Cancels threads that keep making one call, and prints how many were not unwound.
// With -fexceptions a cleanup runs only if unwinding gets as far as its frame, as a destructor
// does.
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static int file, ends[2];
static atomic_int calls, unwound;

static void count(int* unused) { unwound++; }

static void leave(int signal) { pthread_exit(NULL); }

static void* work(void* call) {
  static char buffer[1 << 16];
  int guard __attribute__((cleanup(count))) = 0;
  for (;; calls++) {
    lseek(file, 0, SEEK_SET);
    if (!strcmp(call, "read")) guard += read(file, buffer, sizeof buffer) < 0;
    if (strstr(call, "pipe")) calls = 3, guard += read(ends[0], buffer, 1) < 0;
    if (!strcmp(call, "pread")) guard += pread(file, buffer, sizeof buffer, 0) < 0;
    if (!strcmp(call, "write")) guard += write(file, buffer, 1) < 0;
    if (!strcmp(call, "open")) guard += open("missing", O_RDONLY) < 0;
  }
}

int main(int count, char** names) {
  file = open("file", O_RDWR | O_CREAT, 0666);
  if (pipe(ends) || ftruncate(file, 1 << 16)) return 1;
  signal(SIGUSR1, leave);
  while (*++names) {
    unwound = 0;
    for (int round = 0; round < 40; round++) {
      pthread_t thread;
      calls = 0;
      pthread_create(&thread, NULL, work, *names);
      while (calls < 3) usleep(100);
      strstr(*names, "handler") ? pthread_kill(thread, SIGUSR1) : pthread_cancel(thread);
      pthread_join(thread, NULL);
    }
    printf("%s %d\n", *names, 40 - unwound);
  }
}

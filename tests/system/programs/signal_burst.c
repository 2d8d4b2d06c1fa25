// A child sends bursts of signal 64 to threads that keep making calls. Prints how many were
// handled.
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kSent = 400, kThreads = 3 };
static atomic_int handled, done;

static void count(int signal) {
  if (++handled % 50 == 0) close(creat("handled", 0666));
}

static void* keep_calling(void* unused) {
  while (!done) access("absent", F_OK), usleep(200);
  return unused;
}

int main(void) {
  sigaction(64, &(struct sigaction){.sa_handler = count, .sa_flags = SA_RESTART}, 0);
  pthread_t threads[kThreads];
  for (int i = 0; i < kThreads; i++) pthread_create(&threads[i], 0, keep_calling, 0);
  const pid_t parent = getpid();
  if (fork() == 0) {
    for (int i = 0; i < kSent; i++) sigqueue(parent, 64, (union sigval){i});
    _exit(0);
  }
  while (wait(0) < 0) continue;
  for (int pauses = 0; pauses < 600 && handled < kSent; pauses++) usleep(100000);
  done = 1;
  for (int i = 0; i < kThreads; i++) pthread_join(threads[i], 0);
  printf("%d\n", handled);
}

// Sends numbered signals to threads that keep making calls, and prints how many came exactly once.
// Usage: numbered_signals SIGNAL itself|child|nobody unblocked|awaited
// [after-execve|after-failed-execve]
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kSent = 300, kThreads = 3 };
static atomic_int times[kSent], handled, done;
static sigset_t set;

static void count(int signal, siginfo_t* info, void* context) {
  times[info->si_value.sival_int]++;
  if (++handled % 50 == 0) close(creat("handled", 0666));
}

static void* keep_calling(void* unused) {
  while (!done) access("absent", F_OK), usleep(200);
  return unused;
}

static void* keep_waiting(void* unused) {
  for (siginfo_t info; !done;) {
    if (sigtimedwait(&set, &info, &(struct timespec){0, 50000000}) > 0) count(0, &info, 0);
    if (handled % 7 == 0) access("absent", F_OK);
  }
  return unused;
}

static void send_all(pid_t to, int signal, int writes_between) {
  for (int i = 0; i < kSent; i++) {
    sigqueue(to, signal, (union sigval){i});
    if (writes_between && i % 20 == 0) close(creat("sent", 0666));
  }
}

int main(int count_of_words, char** words) {
  const int signal = atoi(words[1]), is_awaited = strcmp(words[3], "awaited") == 0;
  const pid_t me = getpid();
  sigaddset(&set, signal);
  sigaction(signal, &(struct sigaction){.sa_sigaction = count, .sa_flags = SA_SIGINFO}, 0);
  sigprocmask(SIG_BLOCK, &set, 0);
  pthread_t threads[kThreads];
  for (int i = 0; i < kThreads; i++)
    pthread_create(&threads[i], 0, is_awaited && i > 0 ? keep_waiting : keep_calling, 0);
  if (strcmp(words[2], "itself") == 0) {
    send_all(me, signal, 1);
  } else if (strcmp(words[2], "child") == 0) {
    if (fork() == 0) send_all(me, signal, 0), _exit(0);
    wait(0);
  }
  if (count_of_words > 4) {
    close(creat("replaced", 0666));
    static char too_long[1 << 18];
    const char* last =
        strstr(words[4], "failed") ? memset(too_long, 'x', sizeof too_long - 1) : NULL;
    execl(words[0], words[0], words[1], "nobody", words[3], last, NULL);
  }
  if (!is_awaited) sigprocmask(SIG_UNBLOCK, &set, 0);
  for (int pauses = 0; pauses < 1200 && handled < kSent; pauses++) usleep(100000);
  done = 1;
  for (int i = 0; i < kThreads; i++) pthread_join(threads[i], 0);
  int once = 0;
  for (int i = 0; i < kSent; i++) once += times[i] == 1;
  printf("%d\n", once);
}

// What a program can tell of FAULT, a signal such as SIGSEGV, while it blocks that.
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

static sigset_t all, none;

static void show_mask(int signal) {
  sigset_t mask;
  sigprocmask(SIG_BLOCK, 0, &mask);
  printf("blocked after signal %d: %d\n", signal, sigismember(&mask, FAULT));
}

// The kernel gives the signal to the first thread if it can, so this one looks only afterwards.
static void* take_it(void* unused) {
  const struct timespec patience = {5};
  printf("another thread takes %d\n", sigtimedwait(&all, 0, &patience));
  return unused;
}

int main(void) {
  setbuf(stdout, 0);
  sigfillset(&all), sigdelset(&all, SIGCHLD), sigemptyset(&none);
  sigprocmask(SIG_BLOCK, &all, 0);
  if (fork() == 0) usleep(100000), kill(getppid(), FAULT), _exit(0);
  printf("a sleep gives %d\n", poll(0, 0, 500));
  wait(0);
  pthread_t other;
  pthread_create(&other, 0, take_it, 0), pthread_join(other, 0);

  sigprocmask(SIG_SETMASK, &all, 0);
  signal(SIGUSR1, show_mask), raise(SIGUSR1), sigsuspend(&none), show_mask(0);
}

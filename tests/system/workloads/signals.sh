# Handlers, timers, cancellation and children's ends, all at awkward moments.
cat >signals.c <<'END'
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/signalfd.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>
static volatile int ticks, reaped, sum;
static sigjmp_buf escape;
static int ends[2];
static void look(void) { struct stat status; if (stat("signals.c", &status)) abort(); }
static void tick(int signal) { look(), ticks++; }
static void jump(int signal) { siglongjmp(escape, 1); }
static void reap(int signal) {
  for (int status; waitpid(-1, &status, WNOHANG) > 0; reaped++) sum += WEXITSTATUS(status);
}
static void* block(void* byte) { return look(), read(ends[0], byte, 1), byte; }
static void* flood(void* nothing) { for (;;) close(open("flood", O_CREAT | O_WRONLY, 0666)); }
int main(void) {
  char bytes[4096] = "";
  int status;
  signal(SIGALRM, tick), signal(SIGCHLD, reap), signal(SIGSEGV, jump);
  setitimer(ITIMER_REAL, &(struct itimerval){{0, 2000}, {0, 2000}}, 0);
  pipe(ends);
  for (int n = 0; n < 20; n++) {
    if (fork()) continue;
    for (int round = 0; round < 20; round++) look(), write(ends[1], bytes, sizeof bytes);
    _exit(n);
  }
  long total = 0;
  while (total < 400 * sizeof bytes) total += read(ends[0], bytes, 1000), look();
  while (reaped < 20 || ticks < 5) pause();
  printf("%ld bytes, %d in statuses\n", total, sum);
  alarm(0), signal(SIGCHLD, SIG_DFL);

  for (int n = 0; n < 10; n++) {
    pthread_t thread;
    void* result;
    pthread_create(&thread, 0, block, bytes);
    if (!sigsetjmp(escape, 1)) look(), *(volatile int*)8 = 0;
    usleep(n * 300), pthread_cancel(thread), pthread_join(thread, &result);
    printf("%d", result == PTHREAD_CANCELED);
  }

  sigset_t set;
  struct signalfd_siginfo info;
  sigemptyset(&set), sigaddset(&set, SIGCHLD), sigprocmask(SIG_BLOCK, &set, 0);
  const int signals = signalfd(-1, &set, 0);
  const pid_t child = fork();
  if (!child) look(), _exit(7);
  read(signals, &info, sizeof info), wait(0);
  printf(" %d %d %d\n", info.ssi_code, info.ssi_pid == child, info.ssi_status);

  for (int n = 0; n < 8; n++) {
    if (!fork()) {
      pthread_t thread;
      setpgid(0, 0), fork(), pthread_create(&thread, 0, flood, 0), usleep(3000);
      kill(0, n % 2 ? SIGKILL : SIGTERM), pause();
    }
    wait(&status), printf("%d ", WTERMSIG(status));
  }
  static char much[500000];
  fcntl(ends[1], F_SETPIPE_SZ, sizeof much);
  printf("%zd\n", write(ends[1], much, sizeof much));
}
END
cc -w -o signals signals.c; ./signals

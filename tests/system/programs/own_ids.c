// Names itself by its own ids in every call that takes one, after guesses that --chaos makes fail.
// It prints the same on local disk and in a job.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/capability.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define SHOW(call) (errno = 0, result = (call), printf("%s: %ld %d\n", #call, result, errno))
static long result;
static volatile int handled[NSIG];

static void count(int signal) { handled[signal]++; }

static void guess(void) {
  for (int i = 0; i < 6; i++) {
    access("absent", F_OK);
    usleep(30000);
  }
}

static void use_own_ids(void) {
  const pid_t me = getpid();
  int pair[2];
  socketpair(AF_UNIX, SOCK_DGRAM, 0, pair);
  guess();
  SHOW(getpriority(PRIO_PROCESS, me));
  SHOW(syscall(SYS_ioprio_get, 1, me));
  struct __user_cap_data_struct capabilities[2];
  SHOW(syscall(SYS_capget, &(struct __user_cap_header_struct){_LINUX_CAPABILITY_VERSION_3, me},
               capabilities));
  clockid_t clock;
  SHOW(clock_getcpuclockid(me, &clock));
  SHOW(sched_rr_get_interval(me, &(struct timespec){0}));
  SHOW(syscall(SYS_get_robust_list, me, &(void*){0}, &(size_t){0}));
  SHOW(fcntl(pair[0], F_SETOWN, me));
  SHOW(fcntl(pair[0], F_GETOWN) == me);
  struct ucred peer;
  getsockopt(pair[0], SOL_SOCKET, SO_PEERCRED, &peer, &(socklen_t){sizeof peer});
  SHOW(peer.pid == me);
}

static void move_a_session_leader(void) {
  int ready[2];
  if (pipe(ready) < 0) return;
  const pid_t child = fork();
  if (child == 0) {
    guess();
    setsid();
    close(ready[1]);
    pause();
  }
  close(ready[1]);
  SHOW(read(ready[0], &(char){0}, 1));
  SHOW(getsid(child) == child);
  SHOW(setpgid(child, getpgrp()));
  kill(child, SIGKILL);
  wait(NULL);
}

static void handle_signals(void) {
  struct sigaction action = {.sa_handler = count, .sa_flags = SA_RESETHAND | SA_RESTART};
  sigaction(SIGUSR1, &action, NULL);
  raise(SIGUSR1);
  sigaction(SIGUSR1, NULL, &action);
  SHOW(action.sa_handler == SIG_DFL && action.sa_flags & SA_RESTART);

  enum { kBytes = 1 << 16 };
  void* stack = mmap(NULL, kBytes, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  sigaltstack(&(stack_t){.ss_sp = stack, .ss_size = kBytes}, NULL);
  signal(SIGSEGV, count);
  sigaction(SIGHUP, &(struct sigaction){.sa_handler = count, .sa_flags = SA_ONSTACK}, NULL);
  raise(SIGHUP);
  SHOW(10 * handled[SIGSEGV] + handled[SIGHUP]);
  mprotect(stack, kBytes, PROT_READ | PROT_WRITE);
  raise(SIGHUP);
  SHOW(10 * handled[SIGSEGV] + handled[SIGHUP]);
}

int main(void) {
  setvbuf(stdout, NULL, _IONBF, 0);
  use_own_ids();
  move_a_session_leader();
  handle_signals();
}

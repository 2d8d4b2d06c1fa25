// Processes with two threads each add to counters in two kinds of shared memory, and meanwhile do all
// the things that pin a process or hand its memory on. The only argument says whether the mutex is robust.
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kProcesses = 3, kThreads = 2, kTurns = 24 };

static struct {
  pthread_mutex_t mutex;
  pthread_barrier_t barrier;
  long count, handled;
  struct stat status;
  char program[16];
}* memory;
static long* mapped;
static int file;

static void on_signal(int) { __atomic_add_fetch(&memory->handled, 1, __ATOMIC_SEQ_CST); }

static void guess(int number) {
  char name[32];
  sprintf(name, "absent-%d", number);
  access(name, F_OK);
}

static void reap(pid_t child) {
  int status;
  assert(waitpid(child, &status, 0) == child && status == 0);
}

static void* work(void* which) {
  for (int turn = 0; turn < kTurns; turn++) {
    pid_t child;
    long seen;
    assert(pthread_mutex_lock(&memory->mutex) == 0);
    const long count = memory->count;
    guess(turn);
    pread(file, &seen, sizeof seen, 0);
    if (seen != count || *mapped != count) printf("counted %ld, read %ld, mapped %ld\n", count, seen, *mapped), fflush(stdout);
    memory->count = count + 1;
    if (turn % 3 == 0) *mapped = count + 1;
    if (turn % 3 == 1) pwrite(file, &memory->count, sizeof count, 0);
    if (turn % 3 == 2) pwritev(file, &(struct iovec){&memory->count, sizeof count}, 1, 0);
    pthread_mutex_unlock(&memory->mutex);
    switch ((turn + (long)which) % 8) {
      case 0: raise(SIGUSR1); break;
      case 1: assert(stat("counted", &memory->status) == 0); break;
      case 2: assert(posix_spawn(&child, memory->program, 0, 0, (char*[]){memory->program, 0}, 0) == 0), reap(child); break;
      case 3: (child = fork()) ? reap(child) : (guess(99), on_signal(0), _exit(0)); break;
      case 4: assert(mprotect(mapped + 512, 4096, turn & 8 ? PROT_READ : PROT_READ | PROT_WRITE) == 0); break;
      default: guess(100 + turn);
    }
    if (turn % 12 == 0) pthread_barrier_wait(&memory->barrier);
  }
  return 0;
}

int main(int, char** arguments) {
  memory = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  ftruncate(file = open("counted", O_RDWR | O_CREAT | O_TRUNC, 0644), 8192);
  mapped = mmap(0, 8192, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  strcpy(memory->program, "/bin/true");
  pthread_mutexattr_t kind;
  pthread_mutexattr_init(&kind), pthread_mutexattr_setpshared(&kind, 1), pthread_mutexattr_setrobust(&kind, atoi(arguments[1]));
  pthread_mutex_init(&memory->mutex, &kind);
  pthread_barrierattr_t shared;
  pthread_barrierattr_init(&shared), pthread_barrierattr_setpshared(&shared, 1);
  pthread_barrier_init(&memory->barrier, &shared, kProcesses * kThreads);
  struct sigaction action = {.sa_handler = on_signal};
  sigfillset(&action.sa_mask), sigaction(SIGUSR1, &action, 0);
  pid_t children[kProcesses];
  for (long i = 0; i < kProcesses; i++) {
    if ((children[i] = fork())) continue;
    pthread_t other;
    pthread_create(&other, 0, work, (void*)(i + 4)), work((void*)i), pthread_join(other, 0), _exit(0);
  }
  for (int i = 0; i < kProcesses; i++) reap(children[i]);
  printf("%ld %ld %ld\n", memory->count, *mapped, memory->handled);
}

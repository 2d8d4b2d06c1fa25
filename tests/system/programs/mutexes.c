// mutexes WHAT: is rolled back, and then needs the kernel to know who holds a mutex.
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static pthread_mutex_t own, *mutex = &own;
static pthread_barrier_t back;
static long own_count, *count = &own_count;

static void be_rolled_back(void) {
  char text[99];
  puts("ready"), fflush(stdout);
  if (read(0, text, 1) != 1 || read(open("header", O_RDONLY), text, sizeof text) < 1) _exit(2);
  while (text[0] == 's') pause();
}

static void make(int protocol, int robustness, int sharing) {
  pthread_mutexattr_t kind;
  pthread_mutexattr_init(&kind), pthread_mutexattr_setprotocol(&kind, protocol);
  pthread_mutexattr_setrobust(&kind, robustness), pthread_mutexattr_setpshared(&kind, sharing);
  if (pthread_mutex_init(mutex, &kind) != 0) _exit(3);
}

static struct timespec in_ms(long ms) {
  struct timespec then;
  clock_gettime(CLOCK_REALTIME, &then);
  ms += then.tv_nsec / 1000000;
  return (struct timespec){then.tv_sec + ms / 1000, ms % 1000 * 1000000};
}

static void* add(void* unused) {
  pthread_barrier_wait(&back);
  for (int i = 0; i < 500; i++) {
    if (pthread_mutex_lock(mutex) != 0) _exit(4);
    const long before = *count;
    if (i % 50 == 0) usleep(1000);
    *count = before + 1;
    if (pthread_mutex_unlock(mutex) != 0) _exit(5);
  }
  return unused;
}

static void* give_up(void* unused) {
  const struct timespec soon = in_ms(10);
  printf("%d\n", pthread_mutex_timedlock(mutex, &soon) == ETIMEDOUT);
  return unused;
}

static void* die_holding(void* unused) {
  pthread_mutex_lock(mutex), pthread_barrier_wait(&back), pthread_barrier_wait(&back);
  return unused;
}

int main(int argc, char** argv) {
  pthread_t threads[3];
  if (argc < 2) return 2;
  if (strstr(argv[1], "inheriting")) {
    make(PTHREAD_PRIO_INHERIT, strstr(argv[1], "robust") != 0, strstr(argv[1], "shared") != 0);
    pthread_barrier_init(&back, 0, 4), pthread_mutex_lock(mutex);
    for (int i = 0; i < 3; i++) pthread_create(&threads[i], 0, add, 0);
    be_rolled_back();
    pthread_t impatient;
    pthread_create(&impatient, 0, give_up, 0), pthread_join(impatient, 0);
    pthread_barrier_wait(&back), pthread_mutex_unlock(mutex);
    for (int i = 0; i < 3; i++) pthread_join(threads[i], 0);
    printf("%ld\n", *count);
  } else if (strstr(argv[1], "robust")) {
    make(strstr(argv[1], "priority") ? PTHREAD_PRIO_INHERIT : PTHREAD_PRIO_NONE, PTHREAD_MUTEX_ROBUST, PTHREAD_PROCESS_PRIVATE);
    pthread_barrier_init(&back, 0, 2), pthread_create(threads, 0, die_holding, 0);
    pthread_barrier_wait(&back), be_rolled_back(), pthread_barrier_wait(&back);
    const struct timespec late = in_ms(30000);
    printf("%d\n", pthread_mutex_timedlock(mutex, &late) == EOWNERDEAD);
  } else if (strstr(argv[1], "together")) {  // with another that the first has made it for
    const int file = open(argv[2], O_RDWR | O_CREAT, 0600);
    if (ftruncate(file, sizeof own + sizeof(long)) < 0) return 2;
    mutex = mmap(0, sizeof own + sizeof(long), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    count = (long*)(mutex + 1);
    if (strstr(argv[1], "first")) make(PTHREAD_PRIO_INHERIT, 0, PTHREAD_PROCESS_SHARED);
    puts("ready"), fflush(stdout), getchar();
    pthread_barrier_init(&back, 0, 1), add(0);
  } else {
    be_rolled_back();
    const int file = open(argv[2], O_RDWR | O_CREAT, 0600);
    if (ftruncate(file, sizeof own) < 0) return 2;
    mutex = mmap(0, sizeof own, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    make(PTHREAD_PRIO_NONE, PTHREAD_MUTEX_ROBUST, PTHREAD_PROCESS_SHARED);
    pthread_mutex_lock(mutex);
    if (strcmp(argv[1], "terminated") == 0) raise(SIGTERM);
    if (strcmp(argv[1], "killed") == 0) raise(SIGKILL);
    if (strcmp(argv[1], "executes") == 0) execl("/bin/true", "true", NULL);
  }
}

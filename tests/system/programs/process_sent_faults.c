// Writes, reads and stats a file through the heap, and passes bad pointers too, while somebody
// sends it SIGSEGV and SIGBUS. It prints its pid, and ends once its handler has run so many times.
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

static volatile sig_atomic_t handled;

static void count(int signal, siginfo_t* info, void* context) {
  if (info->si_code > 0) _exit(3);  // a true fault
  handled++;
}

static void* rest(void* unused) {
  for (;;) pause();
}

int main(int argc, char** argv) {
  const struct sigaction action = {.sa_sigaction = count, .sa_flags = SA_SIGINFO | SA_RESTART};
  sigaction(SIGSEGV, &action, NULL);
  sigaction(SIGBUS, &action, NULL);
  pthread_t thread;
  if (!strcmp(argv[1], "threads")) pthread_create(&thread, NULL, rest, NULL);
  long *out = malloc(sizeof(long)), *in = malloc(sizeof(long));
  struct stat* status = malloc(sizeof *status);
  const int file = open("file", O_RDWR | O_CREAT | O_TRUNC, 0666);
  int ends[2];
  if (file < 0 || pipe(ends)) return 1;
  printf("%d\n", getpid());
  fflush(stdout);
  for (*out = 0; handled < atoi(argv[2]); ++*out) {
    const off_t place = *out * sizeof(long);
    if (write(file, out, sizeof(long)) != sizeof(long)) return 4;
    if (pread(file, in, sizeof(long), place) != sizeof(long) || *in != *out) return 5;
    if (stat("file", status) || status->st_size != place + sizeof(long)) return 6;
    if (write(ends[1], out, sizeof(long)) != sizeof(long)) return 7;
    if (read(ends[0], in, sizeof(long)) != sizeof(long) || *in != *out) return 8;
    if (pread(file, (void*)8, 1, 0) != -1 || errno != EFAULT) return 9;
    if (stat("file", (void*)8) != -1 || errno != EFAULT) return 10;
  }
  puts("done");
  fflush(stdout);
  for (;;) pause();
}

// Moves its break about, as allocators do, and prints what it finds: the same on local disk and in
// a job.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kPage = 4096, kStep = 33 * kPage, kMiB = 1 << 20 };

static int is_all(const char* from, const char* to, char byte) {
  while (from < to && *from == byte) from++;
  return from == to;
}

// Each step must come as zeros, and end where it was asked to.
static int grow(int steps, char byte) {
  int is_right = 1;
  for (; steps > 0; steps--) {
    char* const start = sbrk(kStep);
    is_right &= start != (char*)-1 && (char*)syscall(SYS_brk, 0) == start + kStep &&
                is_all(start, start + kStep, 0);
    if (is_right) memset(start, byte, kStep);
  }
  return is_right;
}

static void move_the_break(void) {
  char* const start = sbrk(0);
  printf("grown %d\n", grow(100, 1));
  char header[32] = "";
  read(open("header", O_RDONLY), header, sizeof header - 1);  // which may be a wrong guess
  printf("%s", header);
  for (int steps = 1; steps < 60; steps += 7) {
    sbrk(-steps * kStep);
    printf("again %d\n", grow(steps + 3, 1));
  }
  char* const end = sbrk(0);
  printf("refused %d %d\n", (char*)syscall(SYS_brk, kPage) == end,
         (char*)syscall(SYS_brk, 1L << 60) == end);
  if (vfork() == 0) _exit(!grow(1, 1));
  printf("shared %d\n", (char*)syscall(SYS_brk, 0) == end + kStep);
  if (fork() == 0) _exit(!grow(40, 2));
  for (int status; wait(&status) > 0;) printf("child %d\n", status);
  printf("kept %d %d\n", (char*)syscall(SYS_brk, 0) == end + kStep, is_all(start, end + kStep, 1));
  setrlimit(RLIMIT_DATA, &(struct rlimit){200 * kMiB, 200 * kMiB});
  char* last;
  while (last = sbrk(0), sbrk(kStep) != (void*)-1) continue;
  printf("full %d %d\n", errno == ENOMEM, (char*)syscall(SYS_brk, 0) == last);
}

// Prints for how many MiB the kernel has been asked for huge pages.
static void show_advice(int mappings, int stride) {
  for (int made = 0; made < mappings; made++) {
    char* memory = mmap(0, 4 * kMiB, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    for (int at = 0; at < 4 * kMiB; at += stride) memory[at] = 1;
  }
  if (mappings == 0) grow(500, 1);
  FILE* maps = fopen("/proc/self/smaps", "r");
  long size = 0, advised = 0;
  for (char line[4400]; fgets(line, sizeof line, maps);) {
    sscanf(line, "Size: %ld", &size);
    if (!strncmp(line, "VmFlags:", 8) && strstr(line, " hg")) advised += size;
  }
  printf("%ld\n", advised / 1024);
}

int main(int count, char** words) {
  static char buffer[4096];
  setvbuf(stdout, buffer, _IOFBF, sizeof buffer);  // or malloc would move the break too
  if (count == 3) return show_advice(atoi(words[1]), atoi(words[2])), 0;
  sbrk(-(long)sbrk(0) & (kPage - 1));
  move_the_break();
}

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
#include <sys/shm.h>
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

static char* map(char* at, size_t length, int flags) {
  return mmap(at, length, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | flags, -1, 0);
}

static void map_by_hand(void) {
  grow(100, 1);
  char* const beyond = (char*)sbrk(0) + 2 * kPage;
  const int was_free = map(beyond, kPage, MAP_FIXED_NOREPLACE) == beyond;
  printf("beyond %d %d\n", was_free, sbrk(kStep) == (void*)-1);
  char* const whole = map(0, 4 * kMiB, 0);
  map(whole + kMiB, kMiB, MAP_FIXED);
  printf("moved %d\n", mremap(whole, 4 * kMiB, 8 * kMiB, MREMAP_MAYMOVE) != MAP_FAILED);
}

// The number comes from memory, so the runtime finds no site to patch, as in a large static
// program.
static char* map_without_libc(char* at) {
  static volatile long number = SYS_mmap;
  long result = number;
  register long flags __asm__("r10") = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED;
  register long fd __asm__("r8") = -1, offset __asm__("r9") = 0;
  __asm__ volatile("syscall"
                   : "+a"(result)
                   : "D"(at), "S"((long)kPage), "d"((long)(PROT_READ | PROT_WRITE)), "r"(flags),
                     "r"(fd), "r"(offset)
                   : "rcx", "r11", "memory");
  return (char*)result;
}

static char* map_by_moving(char* at) {
  return mremap(map(0, kPage, 0), kPage, kPage, MREMAP_MAYMOVE | MREMAP_FIXED, at);
}

static char* attach_segment(char* at) {
  const int id = shmget(IPC_PRIVATE, kPage, 0600);
  char* const attached = shmat(id, at, 0);
  shmctl(id, IPC_RMID, 0);
  return attached;
}

// The heap must neither grow over such a mapping, nor take it along when it shrinks.
static void map_beyond_break(char* (*make)(char*)) {
  grow(100, 1);
  char* const beyond = (char*)sbrk(0) + 2 * kPage;
  if (make(beyond) != beyond) exit(1);
  *beyond = 7;
  const int is_refused = sbrk(kStep) == (void*)-1;
  sbrk(-2 * kStep);
  printf("refused %d, kept %d\n", is_refused, *beyond);
}

// Prints for how many MiB the kernel has been asked for huge pages.
static void show_advice(const char* use) {
  if (!strcmp(use, "dense")) grow(500, 1);
  for (int step = 0; !strcmp(use, "sparse") && step < 200; step++) *(char*)sbrk(4 * kMiB) = 1;
  if (!strcmp(use, "remapped")) {
    grow(100, 1);
    mremap(map(0, 2 * kMiB, 0), 2 * kMiB, 1024 * kMiB, MREMAP_MAYMOVE);
  }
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
  sbrk(-(long)sbrk(0) & (kPage - 1));
  if (count == 1) return move_the_break(), 0;
  if (!strcmp(words[1], "raw_mmap")) return map_beyond_break(map_without_libc), 0;
  if (!strcmp(words[1], "mremap")) return map_beyond_break(map_by_moving), 0;
  if (!strcmp(words[1], "shmat")) return map_beyond_break(attach_segment), 0;
  strcmp(words[1], "by_hand") ? show_advice(words[1]) : map_by_hand();
}

// vanishing_buffer protect|truncate LOCAL-FILE [CALL]: makes a call again and again with memory that comes and goes meanwhile.
// On Linux each works, is short, or fails with EFAULT.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

enum { kBytes = 1 << 18, kPipeBytes = 1 << 16 };
static char *buffer, steady[kBytes];
static atomic_int done;
static int copy, local, hole, folder, ends[2];

static void* protect_again_and_again(void* unused) {
  while (!done) mprotect(buffer, kBytes, PROT_NONE), mprotect(buffer, kBytes, PROT_READ | PROT_WRITE), usleep(50);
  return unused;
}

static long make(const char* call) {
  struct stat status;
  const struct iovec halves[] = {{buffer, kBytes / 2}, {buffer + kBytes / 2, kBytes / 2}};
  while (read(ends[0], steady, kBytes) > 0) continue;
  if (strcmp(call, "write") == 0) return pwrite(copy, buffer, kBytes, 0);
  if (strcmp(call, "writev") == 0) return pwritev(copy, halves, 2, 0);
  if (strcmp(call, "write_local") == 0) return mkdir("folder", 0755), rmdir("folder"), pwrite(local, buffer, kPipeBytes, 0);
  if (strcmp(call, "write_pipe") == 0) return write(ends[1], buffer, kPipeBytes);
  if (strcmp(call, "read") == 0) return pwrite(copy, steady, kBytes, 0), pread(copy, buffer, kBytes, 0);
  if (strcmp(call, "readv") == 0) return pwrite(copy, steady, kBytes, 0), preadv(copy, halves, 2, 0);
  if (strcmp(call, "read_hole") == 0) return pread(hole, buffer, kBytes, 0);
  if (strcmp(call, "read_pipe") == 0) return write(ends[1], steady, kPipeBytes), read(ends[0], buffer, kPipeBytes);
  for (int again = 0; again < 1000; again++) {
    if (strcmp(call, "stat") == 0) stat("copy", (struct stat*)buffer);
    if (strcmp(call, "path") == 0 && again < 100) stat(buffer, &status), access(buffer, F_OK), close(open(buffer, O_RDONLY | O_CREAT, 0644));
    if (strcmp(call, "getcwd") == 0 && again < 100) syscall(SYS_getcwd, buffer, kBytes);
    if (strcmp(call, "poll") == 0 && again < 100) poll((struct pollfd*)buffer, 512, 0);
    if (strcmp(call, "getdents") == 0 && again < 20) lseek(folder, 0, SEEK_SET), syscall(SYS_getdents64, folder, buffer, 4096);
    if (strcmp(call, "parts") == 0 && again < 20) pwritev(copy, (struct iovec*)buffer, 1024, 0);
  }
  return 0;
}

int main(int count, char** words) {
  if (count < 3) return 2;
  const int protects = strcmp(words[1], "protect") == 0;
  const char* call = count > 3 ? words[3] : "write";
  const int access = PROT_READ | (strncmp(call, "write", 5) == 0 ? 0 : PROT_WRITE);
  copy = open("copy", O_RDWR | O_CREAT, 0644), local = open(words[2], O_RDWR), hole = open("hole", O_RDWR | O_CREAT, 0644);
  ftruncate(hole, kBytes), pipe2(ends, O_NONBLOCK), folder = open(".", O_RDONLY);
  // With "truncate" there is one thread, and somebody else keeps truncating and refilling the local file.
  buffer = mmap(0, kBytes, access, protects ? MAP_PRIVATE | MAP_ANONYMOUS : MAP_SHARED, protects ? -1 : open(words[2], O_RDONLY), 0);
  if (strcmp(call, "path") == 0) strcpy(buffer, "copy");
  pthread_t thread;
  if (protects) pthread_create(&thread, 0, protect_again_and_again, 0);
  for (int round = 0; round < 3000; round++) {
    if (make(call) < 0 && errno != EFAULT) return perror(call), 1;
  }
  done = 1;
  if (protects) pthread_join(thread, 0);
  puts("ok");
}

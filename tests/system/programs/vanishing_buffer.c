// vanishing_buffer protect|truncate LOCAL-FILE: writes a file from memory that comes and goes meanwhile.
// On Linux each write works, is short, or fails with EFAULT.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { kBytes = 1 << 18 };
static char* buffer;
static atomic_int done;

static void* protect_again_and_again(void* unused) {
  while (!done) mprotect(buffer, kBytes, PROT_NONE), mprotect(buffer, kBytes, PROT_READ), usleep(50);
  return unused;
}

int main(int count, char** words) {
  if (count != 3) return 2;
  const int protects = strcmp(words[1], "protect") == 0, copy = open("copy", O_WRONLY | O_CREAT, 0644);
  // With "truncate" there is one thread, and somebody else keeps truncating and refilling the local file.
  buffer = mmap(0, kBytes, PROT_READ, protects ? MAP_PRIVATE | MAP_ANONYMOUS : MAP_SHARED, protects ? -1 : open(words[2], O_RDONLY), 0);
  pthread_t thread;
  if (protects) pthread_create(&thread, 0, protect_again_and_again, 0);
  for (int round = 0; round < 3000; round++) {
    if (pwrite(copy, buffer, kBytes, 0) < 0 && errno != EFAULT) return perror("pwrite"), 1;
  }
  done = 1;
  if (protects) pthread_join(thread, 0);
  puts("ok");
}

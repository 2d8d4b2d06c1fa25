// A parent reads the file "name", and wakes its child through a futex only if that says "old". No
// store goes with the wake-up. The child reports one by creating the file that the argument names.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/futex.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

int main(int count, char** arguments) {
  const int memory = memfd_create("futex", 0);
  ftruncate(memory, 4096);
  int* word = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, memory, 0);
  const pid_t child = fork();
  if (child == 0) {
    while (syscall(SYS_futex, word, FUTEX_WAIT, 0, 0) != 0) continue;
    return close(creat(arguments[1], 0600));
  }
  char text[4] = "";
  write(1, "ready\n", 6);
  read(0, text, 1);
  read(open("name", O_RDONLY), text, 3);
  while (strcmp(text, "old") == 0 && syscall(SYS_futex, word, FUTEX_WAKE, 1) == 0) usleep(1000);
  puts(text);
  return kill(child, SIGKILL);
}

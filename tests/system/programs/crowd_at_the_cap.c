// Starts that many children. Once a line has come, each reads `header`. Prints how many succeeded.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int count, char** words) {
  int gate[2], status, done = 0;
  char byte;
  if (count != 2 || pipe(gate) < 0) return 2;
  for (int left = atoi(words[1]); left > 0; left--) {
    if (fork() != 0) continue;
    close(gate[1]);
    _exit(read(gate[0], &byte, 1) != 0 || read(open("header", O_RDONLY), &byte, 1) != 1);
  }
  if (write(1, "ready\n", 6) != 6 || read(0, &byte, 1) != 1) return 2;
  close(gate[1]);
  while (wait(&status) > 0) done += status == 0;
  printf("%d\n", done);
}

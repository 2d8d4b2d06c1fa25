// A 32-bit program without large-file support that reads a file and then examines it, again and
// again. With no argument, it only examines its standard input.
#include <err.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

int main(int argc, char** argv) {
  const int file = argc > 1 ? open(argv[1], O_RDONLY) : STDIN_FILENO;
  char byte;
  struct stat status;
  for (int turn = 0; turn < 20; turn++) {
    if (argc > 1 && pread(file, &byte, 1, 0) != 1) err(2, "read");
    if (fstat(file, &status)) err(1, "fstat");
  }
}

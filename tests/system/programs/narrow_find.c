// Prints the inode number and path of all that is below a folder, as a 32-bit program without
// large-file support sees them.
#include <dirent.h>
#include <err.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <sys/statfs.h>

static void list(const char* path) {
  DIR* folder = opendir(path);
  if (!folder) err(1, "%s", path);
  for (struct dirent* entry; (entry = readdir(folder));) {
    char below[4096];
    struct stat named, opened;
    if (entry->d_name[0] == '.') continue;
    snprintf(below, sizeof below, "%s/%s", path, entry->d_name);
    if (stat(below, &named) || fstat(open(below, O_RDONLY), &opened)) err(1, "%s", below);
    if (named.st_ino != entry->d_ino || opened.st_ino != entry->d_ino) errx(1, "%s differs", below);
    printf("%lu %s\n", named.st_ino, below);
    if (S_ISDIR(named.st_mode)) list(below);
  }
}

int main(int argc, char** argv) {
  struct statfs space;
  if (argc != 2 || statfs(argv[1], &space)) err(1, "statfs");
  list(argv[1]);
}

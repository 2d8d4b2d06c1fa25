# More threads than have a guess buffer of their own look names up side by side, while another
# changes the folders on the way and looks again at once.
cat >lookups.c <<'END'
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
static long size_of(const char* format, long number) {
  char path[40];
  struct stat status;
  sprintf(path, format, number);
  return stat(path, &status) == 0 ? status.st_size : -errno;
}
static void* look(void* nothing) {
  long sum = 0;
  for (long n = 0; n < 360; n++) sum += n * size_of(n / 60 % 2 ? "a/b/%ld" : "a/link/%ld", n % 60);
  return (void*)sum;
}
int main(void) {
  pthread_t threads[70];
  for (int n = 0; n < 70; n++) pthread_create(&threads[n], 0, look, 0);
  for (long round = 0; round < 10; round++) {
    printf("%ld %ld ", size_of("c/d/%ld", 1), size_of("c/d/%ld", 2));
    rename("c/d", "c/spare"), printf("%ld ", size_of("c/d/%ld", 2));
    rename("c/e", "c/d"), printf("%ld %ld ", size_of("c/d/%ld", 1), size_of("c/d/%ld", 2));
    truncate("c/d/2", round), printf("%ld\n", size_of("c/d/%ld", 2));
    rename("c/spare", "c/e"), usleep(2000);
  }
  for (int n = 0; n < 70; n++) {
    void* sum;
    pthread_join(threads[n], &sum), printf("%ld\n", (long)sum);
  }
}
END
mkdir -p a/b c/d c/e; ln -s b a/link; ln -s 7 a/b/0
for n in $(seq 50); do printf "%${n}s" >a/b/$n; done
echo 1 >c/d/1; echo 22 >c/d/2; echo 333 >c/e/1; echo 4444 >c/e/2
cc -o lookups lookups.c; ./lookups

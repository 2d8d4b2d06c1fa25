# Threads start, end and wait for each other all the time, so that a checkpoint meets every case.
cat >threads.c <<'END'
#include <pthread.h>
#include <stdio.h>
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static long sum;
static void* leaf(void* nothing) { return nothing; }
static void* work(void* number) {
  char name[20];
  sprintf(name, "file%ld", (long)number);
  for (long round = 0, value; round < 150; round++) {
    pthread_t other;
    pthread_create(&other, 0, leaf, 0);
    FILE* file = fopen(name, "w+");
    fprintf(file, "%ld", round), rewind(file), fscanf(file, "%ld", &value), fclose(file);
    pthread_mutex_lock(&mutex), sum += value, pthread_mutex_unlock(&mutex);
    pthread_join(other, 0);
    nanosleep(&(struct timespec){0, 1000000}, 0);
  }
  return 0;
}
int main(void) {
  pthread_t threads[6];
  for (long n = 0; n < 6; n++) pthread_create(&threads[n], 0, work, (void*)n);
  for (long n = 0; n < 6; n++) pthread_join(threads[n], 0);
  printf("%ld\n", sum);
}
END
cc -o threads threads.c; ./threads
seq 200000 | sort --parallel=4 -S 8M -r | xz -T3 -1 --block-size=200000 >packed; xz -dT3 <packed | cksum

// inheriting_mutex hold|hold-in-thread|take FILE: two programs share a priority-inheriting mutex in a local file.
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static void say_and_wait(const char* word) {
  char line;
  puts(word), fflush(stdout);
  if (read(0, &line, 1) != 1) _exit(0);
}

static int use_mutex(char** words) {
  const int holds = strcmp(words[1], "take") != 0;
  char text[99];
  if (holds) {
    say_and_wait("ready");
    if (read(open("header", O_RDONLY), text, sizeof text) < 1) return 2;
    while (text[0] == 's') pause();  // until the wrong guess is undone
  }
  pthread_mutex_t* mutex = mmap(0, sizeof *mutex, PROT_READ | PROT_WRITE, MAP_SHARED, open(words[2], O_RDWR), 0);
  if (!holds) return pthread_mutex_lock(mutex) || puts("taken") < 0;
  pthread_mutexattr_t kind;
  pthread_mutexattr_init(&kind);
  pthread_mutexattr_setprotocol(&kind, PTHREAD_PRIO_INHERIT), pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
  pthread_mutex_init(mutex, &kind), pthread_mutex_lock(mutex);
  say_and_wait("held");
  pthread_mutex_unlock(mutex);
  say_and_wait("freed");
  return 0;
}

static void* in_thread(void* words) { return (void*)(long)use_mutex(words); }

int main(int count, char** words) {
  if (count != 3) return 2;
  if (strcmp(words[1], "hold-in-thread") != 0) return use_mutex(words);
  pthread_t thread;
  return pthread_create(&thread, 0, in_thread, words) || pthread_join(thread, 0);
}

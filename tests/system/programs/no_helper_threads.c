// For LD_PRELOAD: while the file $NO_HELPERS exists, a sequencer's own thread can start no other.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <unistd.h>

int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*body)(void*),
                   void* argument) {
  char name[16] = "";
  prctl(PR_GET_NAME, name);
  if (strcmp(name, "sequencer") == 0 && access(getenv("NO_HELPERS"), F_OK) == 0) return EAGAIN;
  __typeof__(pthread_create)* create = dlsym(RTLD_NEXT, "pthread_create");
  return create(thread, attributes, body, argument);
}

// Preloaded into a FUSE daemon, it stalls each thread that has read a RELEASE for as long as the
// file $HOLD_RELEASES exists. The others go on.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <linux/fuse.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static __thread int has_release;

ssize_t read(int file, void* buffer, size_t size) {
  ssize_t (*real)(int, void*, size_t) = dlsym(RTLD_NEXT, "read");
  const ssize_t length = real(file, buffer, size);
  const struct fuse_in_header* header = buffer;
  has_release =
      length > (ssize_t)sizeof *header && header->len == length && header->opcode == FUSE_RELEASE;
  return length;
}

// libfuse calls this as it begins to serve a request.
int pthread_mutex_init(pthread_mutex_t* mutex, const pthread_mutexattr_t* attributes) {
  int (*real)(pthread_mutex_t*, const pthread_mutexattr_t*) =
      dlsym(RTLD_NEXT, "pthread_mutex_init");
  Dl_info caller;
  if (has_release && dladdr(__builtin_return_address(0), &caller) &&
      strstr(caller.dli_fname, "libfuse")) {
    while (access(getenv("HOLD_RELEASES"), F_OK) == 0) usleep(10000);
    has_release = 0;
  }
  return real(mutex, attributes);
}

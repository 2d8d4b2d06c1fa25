// What our programs and Debian's static libraries use of glibc beyond 2.28. If a portable program
// fails to link for want of some function, add it here, or use syscall() in its place.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

// libstdc++ may then always use atomic instructions.
char __libc_single_threaded = 0;

// On x86-64 glibc's `struct stat` is the kernel's.
int fstatat(int folder, const char* path, struct stat* status, int flags) {
  return syscall(SYS_newfstatat, folder, path, status, flags);
}
int stat(const char* path, struct stat* status) { return fstatat(AT_FDCWD, path, status, 0); }
int lstat(const char* path, struct stat* status) {
  return fstatat(AT_FDCWD, path, status, AT_SYMLINK_NOFOLLOW);
}
int fstat(int fd, struct stat* status) { return syscall(SYS_fstat, fd, status); }
int stat64(const char*, struct stat64*) __attribute__((alias("stat")));
int lstat64(const char*, struct stat64*) __attribute__((alias("lstat")));
int fstat64(int, struct stat64*) __attribute__((alias("fstat")));

int mknodat(int folder, const char* path, mode_t mode, dev_t device) {
  return syscall(SYS_mknodat, folder, path, mode, device);
}
int mknod(const char* path, mode_t mode, dev_t device) {
  return mknodat(AT_FDCWD, path, mode, device);
}
pid_t gettid(void) { return syscall(SYS_gettid); }
int close_range(unsigned first, unsigned last, int flags) {
  return syscall(SYS_close_range, first, last, flags);
}

uint32_t arc4random(void) {
  uint32_t number;
  while (getrandom(&number, sizeof number, 0) != sizeof number) {
    if (errno != EINTR) abort();
  }
  return number;
}

// Every timed wait on a std::condition_variable comes here, and setting the time of day must not
// change its length. Before 2.30 the clock is a property of the variable, which libstdc++ leaves at
// its default. So that is changed, as pthread_cond_init would have done. Our programs wait on no
// variable by two clocks.
static __typeof__(pthread_cond_clockwait)* glibcs_clockwait;

int pthread_cond_clockwait(pthread_cond_t* variable, pthread_mutex_t* mutex, clockid_t clock,
                           const struct timespec* deadline) {
  if (glibcs_clockwait) return glibcs_clockwait(variable, mutex, clock, deadline);
  pthread_condattr_t attributes;
  pthread_cond_t model;
  pthread_condattr_init(&attributes);
  pthread_condattr_setclock(&attributes, clock);
  pthread_cond_init(&model, &attributes);
  __atomic_fetch_or(&variable->__data.__wrefs, model.__data.__wrefs, __ATOMIC_RELAXED);
  return pthread_cond_timedwait(variable, mutex, deadline);
}

// Before 2.34 a program had to run its own constructors, and Debian's start-up code no longer does.
typedef void Constructor(int, char**, char**);
extern Constructor _init, *__init_array_start[], *__init_array_end[];

static void run_constructors(int count, char** arguments, char** environment) {
  glibcs_clockwait = dlsym(RTLD_NEXT, "pthread_cond_clockwait");
  _init(count, arguments, environment);
  for (Constructor** next = __init_array_start; next != __init_array_end; next++)
    (*next)(count, arguments, environment);
}

int __real___libc_start_main(void*, int, char**, Constructor*, void*, void*, void*);

int __wrap___libc_start_main(void* main, int count, char** arguments, Constructor* unused,
                             void* finish, void* finish_loader, void* stack_end) {
  (void)unused;
  return __real___libc_start_main(main, count, arguments, run_constructors, finish, finish_loader,
                                  stack_end);
}

// Preloaded into servers and daemons in a harsh run. It makes their disks fail and their clocks go wrong, as the file
// $HISTORY_MACHINE says at the moment (see machine.py). It also notes on each file how much of it has been synced.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/xattr.h>
#include <time.h>
#include <unistd.h>

enum { kSound, kFailedRead, kCorruptRead, kFailedSync, kNearlyFull, kFull };
static const int64_t kSecond = 1000000000;

static volatile struct Machine {
  int64_t disk, one_in, hits;
  int64_t time_of_day_ahead, boot_time_behind;  // nanoseconds
} sound, *machine = &sound;

__attribute__((constructor)) static void attach(void) {
  const char* const path = getenv("HISTORY_MACHINE");
  const int file = path ? open(path, O_RDWR | O_CLOEXEC) : -1;
  if (file < 0) return;
  machine = mmap(NULL, sizeof *machine, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  close(file);
}

// Whether it is one of a server's files, and its path contains `part`.
static int lies_in(int fd, const char* part) {
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  return readlink(link, path, sizeof path - 1) >= 0 && strstr(path, "/data/") && strstr(path, part);
}

// Whether this call, on such a file, meets that fault.
static int strikes(int fault, int fd, const char* part) {
  if (machine->disk != fault || !lies_in(fd, part)) return 0;
  if (random() % machine->one_in != 0) return 0;
  __atomic_add_fetch(&machine->hits, 1, __ATOMIC_RELAXED);
  return 1;
}

static int fail(int error) {
  errno = error;
  return -1;
}

ssize_t pread(int fd, void* bytes, size_t size, off_t at) {
  if (strikes(kFailedRead, fd, "/store/")) return fail(EIO);
  const ssize_t got = syscall(SYS_pread64, fd, bytes, size, at);
  if (got > 0 && strikes(kCorruptRead, fd, "/store/")) ((char*)bytes)[random() % got] ^= 1 << random() % 8;
  return got;
}

ssize_t write(int fd, const void* bytes, size_t size) {
  return strikes(kFull, fd, "/") ? fail(ENOSPC) : syscall(SYS_write, fd, bytes, size);
}

ssize_t pwrite(int fd, const void* bytes, size_t size, off_t at) {
  return strikes(kFull, fd, "/") ? fail(ENOSPC) : syscall(SYS_pwrite64, fd, bytes, size, at);
}

int statvfs(const char* path, struct statvfs* disk) {
  __typeof__(statvfs)* const real = dlsym(RTLD_NEXT, "statvfs");
  if (real(path, disk) < 0) return -1;
  if (machine->disk == kNearlyFull || machine->disk == kFull) {
    disk->f_bavail = disk->f_bfree = machine->disk == kFull ? 0 : (100 << 20) / disk->f_frsize;
    __atomic_add_fetch(&machine->hits, 1, __ATOMIC_RELAXED);
  }
  return 0;
}

// The next in line is shim.c, which may make the sync slow.
static int sync_by(const char* name, int fd) {
  if (strikes(kFailedSync, fd, "/")) return fail(EIO);
  int (*const next)(int) = dlsym(RTLD_NEXT, name);
  struct stat before;
  if (fstat(fd, &before) < 0) return -1;
  // A file of small blobs is filled with zeros in advance, so its size says too much.
  if (lies_in(fd, "/parcels/small-")) before.st_size = lseek(fd, 0, SEEK_CUR);
  if (next(fd) < 0) return -1;
  char size[24];
  if (S_ISREG(before.st_mode)) fsetxattr(fd, "user.synced", size, sprintf(size, "%ld", before.st_size), 0);
  return 0;
}

int fsync(int fd) { return sync_by("fsync", fd); }
int fdatasync(int fd) { return sync_by("fdatasync", fd); }

int clock_gettime(clockid_t clock, struct timespec* now) {
  static __typeof__(clock_gettime)* real;
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  if (real(clock, now) < 0) return -1;
  int64_t error = 0;
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) error = machine->time_of_day_ahead;
  if (clock == CLOCK_BOOTTIME) error = -machine->boot_time_behind;
  const int64_t shown = now->tv_sec * kSecond + now->tv_nsec + error;
  *now = (struct timespec){shown / kSecond, shown % kSecond};
  return 0;
}

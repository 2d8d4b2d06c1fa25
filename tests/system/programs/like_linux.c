// Probes of system calls, each of which must print the same in a job as on local disk.
// The only argument names the probe to run.
#define _GNU_SOURCE
#include <alloca.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <ucontext.h>
#include <unistd.h>

#define COUNT(array) (sizeof array / sizeof *array)
#define CALL(name, ...) show(#name "(" #__VA_ARGS__ ")", syscall(SYS_##name, __VA_ARGS__))

static const char* subject = "";
static char buffer[256];

static void show(const char* what, long result) {
  if (result < 0) printf("%s %s: %s\n", subject, what, strerrorname_np(errno));
  if (result >= 0) printf("%s %s: %ld\n", subject, what, result);
}

static int make_file(void) {
  const int file = open("file", O_RDWR | O_CREAT, 0644);
  write(file, "0123456789", 10);
  return file;
}

// Calls with a fault, on each kind of descriptor.
static void bad_descriptors(void) {
  int ends[2];
  pipe2(ends, O_NONBLOCK);
  const int good = make_file();
  const struct {
    const char* name;
    int fd;
  } kinds[] = {{"file", good},
               {"read-only", open("file", O_RDONLY)},
               {"write-only", open("file", O_WRONLY)},
               {"path", open("file", O_PATH)},
               {"folder", open(".", O_RDONLY)},
               {"reader", ends[0]},
               {"writer", ends[1]},
               {"device", open("/dev/zero", O_RDONLY)},
               {"closed", 700},
               {"negative", -1}};
  const struct iovec negative[] = {{buffer, 1}, {buffer, -1}}, one = {buffer, 1};
  const int set = epoll_create1(EPOLL_CLOEXEC);
  struct epoll_event event;
  for (size_t i = 0; i < COUNT(kinds); i++) {
    const long fd = kinds[i].fd;
    subject = kinds[i].name;
    CALL(writev, fd, negative, 2);
    CALL(readv, fd, negative + 1, 1);
    CALL(pwritev, fd, negative + 1, 1, 0L, 0L);
    CALL(preadv2, fd, negative, 2, -1L, 0L, 0L);
    CALL(preadv, fd, &one, 1, 0L, 0L);
    CALL(pwritev, fd, &one, 1, -2L, 0L);
    CALL(pwrite64, fd, buffer, 1L, 0L);
    CALL(fadvise64, fd, 0L, 0L, 6);
    CALL(fadvise64, fd, 0L, -1L, 0);
    CALL(readahead, fd, 0L, 1L);
    CALL(sync_file_range, fd, 0L, 1L, 8);
    CALL(sync_file_range, fd, 1L, LONG_MAX, 0);
    CALL(fallocate, fd, 0, 0L, 0L);
    CALL(ioctl, fd, TCGETS, buffer);
    CALL(mmap, 0L, 0L, PROT_READ, MAP_PRIVATE, fd, 0L);
    CALL(accept, fd, 0L, 0L);
    CALL(signalfd4, fd, buffer, 8L, 0);
    CALL(epoll_ctl, set, EPOLL_CTL_DEL, fd, 0L);
    CALL(epoll_wait, fd, &event, 1, 100000);
    CALL(sendfile, fd, good, 0L, 0L);
    CALL(fcntl, fd, 1027, good);
    CALL(fcntl, fd, 1028, 0L);
  }
  subject = "";
  CALL(write, good, buffer, -1L);
  CALL(mmap, -4096L, 4096L, PROT_READ, MAP_SHARED | MAP_FIXED, good, 0L);
  CALL(mmap, 0L, 1L, PROT_READ, 0, good, 0L);
  CALL(pwrite64, good, buffer, 2L, LONG_MAX);
  CALL(fallocate, good, FALLOC_FL_KEEP_SIZE, LONG_MAX, 2L);
  CALL(flistxattr, kinds[3].fd, buffer, 10L);
  CALL(lseek, good, 0L, SEEK_END);
}

static void bad_flags(void) {
  struct statx status;
  make_file();
  CALL(statx, AT_FDCWD, "file", 1, 0, &status);
  CALL(statx, AT_FDCWD, "file", AT_STATX_FORCE_SYNC | AT_STATX_DONT_SYNC, 0, &status);
  CALL(statx, AT_FDCWD, "file", 0, 1u << 31, &status);
  CALL(faccessat2, AT_FDCWD, "file", R_OK, 1);
  CALL(fchownat, AT_FDCWD, "file", -1, -1, 1);
  CALL(utimensat, AT_FDCWD, "file", 0L, 1);
  CALL(execveat, AT_FDCWD, "/bin/true", (char*[]){"true", 0}, 0L, 1);
  CALL(renameat2, AT_FDCWD, "absent", AT_FDCWD, "file", RENAME_EXCHANGE | RENAME_NOREPLACE);
  CALL(mknodat, AT_FDCWD, "node", S_IFMT, 0);
  CALL(wait4, -1, 0L, WEXITED, 0L);
  CALL(wait4, INT_MIN, 0L, 0, 0L);
  CALL(waitid, P_ALL, 0, 0L, WEXITED | 0x100, 0L);
  CALL(tgkill, getpid(), 0, 0);
  CALL(tkill, -1, 0);
}

static void exclusive_epoll(void) {
  int work[2], ready[2], woken = 0;
  pid_t waiters[3];
  pipe(work), pipe(ready);
  struct epoll_event event = {EPOLLIN | EPOLLET | EPOLLEXCLUSIVE};
  for (size_t i = 0; i < COUNT(waiters); i++) {
    if ((waiters[i] = fork())) continue;
    const int set = epoll_create1(EPOLL_CLOEXEC);
    epoll_ctl(set, EPOLL_CTL_ADD, work[0], &event);
    const int refused = epoll_ctl(set, EPOLL_CTL_MOD, work[0], &event) < 0 && errno == EINVAL;
    write(ready[1], "r", 1);
    _exit(refused ? epoll_wait(set, &event, 1, 2500) : 50);
  }
  for (size_t i = 0; i < COUNT(waiters); i++) read(ready[0], buffer, 1);
  usleep(700000);  // until all three are asleep
  write(work[1], "w", 1);
  for (int status; wait(&status) > 0;) woken += WEXITSTATUS(status);
  show("woken", woken);
}

static void asynchronous_pipes(void) {
  sigset_t wanted;
  sigemptyset(&wanted);
  sigaddset(&wanted, SIGIO);
  sigprocmask(SIG_BLOCK, &wanted, 0);
  for (int paired = 0, ends[2]; paired < 2; paired++) {
    paired ? socketpair(AF_UNIX, SOCK_STREAM, 0, ends) : pipe(ends);
    CALL(fcntl, ends[0], F_SETFL, O_ASYNC);
    CALL(fcntl, ends[0], F_GETFL);
    CALL(fcntl, ends[0], F_SETOWN, getpid());
    write(ends[1], "x", 1);
    show("signal", sigtimedwait(&wanted, 0, &(struct timespec){10}));
  }
}

static void remapped_pages(void) {
  const int file = make_file();
  pwrite(file, "second", 6, 4096);
  char* pages = mmap(0, 8192, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  CALL(remap_file_pages, pages, 4096L, 0L, 1L, 0L);
  printf("%.6s\n", pages);
}

static void resident_pages(void) {
  const int file = make_file();
  ftruncate(file, 1 << 20), syncfs(file);
  char* pages = mmap(0, 1 << 20, PROT_READ, MAP_PRIVATE, file, 0) + (1 << 19);
  if (fork() == 0) _exit(mlock(pages, 8192));
  wait(0);
  unsigned char resident[2];
  mincore(pages, 8192, resident);
  printf("%d %d\n", resident[0] & 1, resident[1] & 1);
}

static char alternate[1 << 16] __attribute__((aligned(4096)));
static volatile int is_done;

static void show_stack(int signal) {
  stack_t now;
  sigaltstack(0, &now);
  printf("%d: on it %d, flags %x\n", signal, (size_t)((char*)&now - alternate) < sizeof alternate, now.ss_flags);
  if (signal == SIGUSR1) raise(SIGUSR2);
}

// It must not write to its stack, which may be read-only by then.
__attribute__((naked)) static void do_nothing(int) { asm("ret"); }

static void* keep_protecting(void*) {
  while (!is_done) mprotect(alternate, sizeof alternate, PROT_READ), mprotect(alternate, sizeof alternate, PROT_READ | PROT_WRITE);
}

static void call_on_little_stack(void) { syscall(SYS_getppid); }

// A system call needs no room on any stack, and a handler's frame goes where Linux puts it.
static void signal_stacks(void) {
  static ucontext_t here, there;
  char* little = mmap(0, 8192, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  mprotect(little, 4096, PROT_NONE), call_on_little_stack(), getcontext(&there);
  there.uc_stack = (stack_t){.ss_sp = little + 4096, .ss_size = 256}, there.uc_link = &here;
  makecontext(&there, call_on_little_stack, 0), swapcontext(&here, &there);

  sigaction(SIGUSR1, &(struct sigaction){.sa_handler = show_stack, .sa_flags = SA_ONSTACK}, 0);
  signal(SIGUSR2, show_stack);
  const int modes[] = {SS_DISABLE, 1 << 31, 77, 0};
  for (size_t i = 0; i < COUNT(modes); i++) {
    CALL(sigaltstack, &(stack_t){alternate, modes[i], sizeof alternate}, 0);
    raise(SIGUSR1), raise(SIGUSR2), show_stack(0);
  }
  CALL(sigaltstack, &(stack_t){alternate, 0, 100}, 0);

  sigaction(SIGHUP, &(struct sigaction){.sa_handler = do_nothing, .sa_flags = SA_ONSTACK}, 0);
  signal(SIGSEGV, show_stack);
  mprotect(alternate, sizeof alternate, PROT_READ), raise(SIGHUP);
  signal(SIGSEGV, do_nothing);
  pthread_t other;
  pthread_create(&other, 0, keep_protecting, 0);
  for (int i = 0; i < 3000; i++) raise(SIGHUP);
  is_done = 1;
  show("joined", pthread_join(other, 0));
}

static void* use_stack(void*) { return memset(alloca(60000), 1, 60000); }

// A thread's stack grows into a gap, in which the runtime must not put that thread's own memory.
static void growing_stack(void) {
  system("true");
  const size_t gap = 6 << 20, size = 1 << 17, mapped = 1 << 14;
  char* end = mmap(0, gap, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) + gap;
  munmap(end - gap, gap);
  mmap(end - mapped, mapped, PROT_READ | PROT_WRITE, MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS | MAP_GROWSDOWN, -1, 0);
  pthread_attr_t attributes;
  pthread_attr_init(&attributes), pthread_attr_setstack(&attributes, end - size, size);
  pthread_t thread;
  show("joined", pthread_create(&thread, &attributes, use_stack, 0) ?: pthread_join(thread, 0));
}

static int compare_lines(const void* one, const void* other) { return strcmp(one, other); }

// The names have every length modulo 8, and the buffer holds only two at a time.
static void old_listing(void) {
  for (int length = 1; length <= 9; length++) close(creat(strndup("abcdefghi", length), 0644));
  mkdir("folder", 0755), symlink("a", "link");
  const int folder = open(".", O_RDONLY);
  CALL(getdents, folder, buffer, 8);
  CALL(getdents, folder, 1L, 64);
  CALL(getdents, open("a", O_RDONLY), buffer, 64);
  CALL(getdents, open(".", O_PATH), buffer, 64);
  CALL(getdents, 700, buffer, 64);
  char lines[32][64];
  size_t count = 0;
  for (long got; (got = syscall(SYS_getdents, folder, buffer, 64)) > 0;) {
    for (unsigned short at = 0, length; at < got; at += length) {
      memcpy(&length, buffer + at + 16, sizeof length);
      sprintf(lines[count++], "%s: type %d, length %d", buffer + at + 18, buffer[at + length - 1], length);
    }
  }
  qsort(lines, count, sizeof *lines, compare_lines);
  for (size_t i = 0; i < count; i++) puts(lines[i]);
}

int main(int count, char** arguments) {
  static const struct {
    const char* name;
    void (*run)(void);
  } probes[] = {{"bad_descriptors", bad_descriptors},
                {"bad_flags", bad_flags},
                {"old_listing", old_listing},
                {"remapped_pages", remapped_pages},
                {"resident_pages", resident_pages},
                {"growing_stack", growing_stack},
                {"signal_stacks", signal_stacks},
                {"exclusive_epoll", exclusive_epoll},
                {"asynchronous_pipes", asynchronous_pipes}};
  setbuf(stdout, 0);
  alarm(60);
  for (size_t i = 0; count == 2 && i < COUNT(probes); i++) {
    if (strcmp(probes[i].name, arguments[1]) == 0) return probes[i].run(), 0;
  }
  return 2;
}

// Passes bad pointers to system calls in the current folder and in the local folder argv[1], and
// prints what each returns. It does so in every state that matters to catching a fault.
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#define SHOW(call) show(#call, call)
enum { kPage = 4096 };

static const char* local_folder;
static char* edge;  // good memory ends here
static char *read_only, *beyond_file;

static void show(const char* call, long result) {
  printf("%s = %ld %s\n", call, result < 0 ? -1 : result, result < 0 ? strerrorname_np(errno) : "");
}

static void try_file(const char* folder, void* bad) {
  const int base = open(folder, O_DIRECTORY), fd = openat(base, "file", O_RDWR | O_CREAT, 0666);
  const int saved = open("saved", O_RDONLY);
  off_t zero = 0;
  SHOW(write(fd, "0123456789", 10));
  SHOW(write(fd, bad, 10));
  SHOW(writev(fd, bad, 2));
  SHOW(writev(fd, (struct iovec[]){{bad, 1}, {"a", 1}}, 2));
  SHOW(pread(fd, bad, 10, 0));
  SHOW(pread(fd, bad, 10, 100) == 0 || errno == EFAULT);
  SHOW(pread(fd, read_only, 10, 0));
  SHOW(pread(fd, edge - 10, kPage, 0));
  SHOW(preadv(fd, (struct iovec[]){{bad, 1}, {edge - 1, 1}}, 2, 0));
  SHOW(read(saved, bad, 10));
  SHOW(read(saved, edge - 10, kPage));
  SHOW(fstat(fd, bad));
  SHOW(fstatat(base, "file", (void*)read_only, 0));
  SHOW(statx(base, "file", 0, STATX_BASIC_STATS, bad));
  SHOW(syscall(SYS_fstatfs, fd, bad));
  SHOW(getdents64(base, bad, kPage));
  SHOW(ioctl(fd, FIONREAD, bad));
  SHOW(ioctl(fd, FIONBIO, bad));
  SHOW(fcntl(fd, F_SETLK, bad));
  SHOW(futimens(fd, bad));
  SHOW(sendfile(fd, saved, bad, 1));
  SHOW(sendfile(fd, saved, &zero, 1));
  SHOW(symlinkat(bad, base, "link"));
  SHOW(symlinkat("file", base, "link"));
  SHOW(readlinkat(base, "link", bad, 10));
  SHOW(renameat(base, "file", base, bad));
  SHOW(unlinkat(base, "link", 0) + unlinkat(base, "file", 0) + close(fd) + close(base) + close(saved));
}

static void try_others(void* bad) {
  struct stat status;
  int ends[2], sockets[2];
  SHOW(open(bad, O_RDONLY));
  SHOW(open(bad, O_WRONLY | O_CREAT, 0666));
  SHOW(stat(bad, &status));
  SHOW(mkdir(bad, 0777));
  SHOW(chdir(bad));
  SHOW(syscall(SYS_getcwd, bad, kPage));
  SHOW(syscall(SYS_utime, "saved", bad));
  SHOW(syscall(SYS_utimes, "saved", bad));
  SHOW(execve(bad, NULL, NULL));
  SHOW(execve("script", bad, NULL));
  SHOW(write(2, bad, 10));
  SHOW(pipe(bad));
  SHOW(pipe(ends) + write(ends[1], "abc", 3));
  SHOW(write(ends[1], bad, 3));
  SHOW(read(ends[0], bad, 3));
  SHOW(read(ends[0], edge - 3, kPage));
  SHOW(socketpair(AF_UNIX, SOCK_DGRAM, 0, sockets));
  SHOW(send(sockets[0], bad, 3, 0));
  SHOW(sendmsg(sockets[0], bad, 0));
  SHOW(sendmsg(sockets[0], &(struct msghdr){.msg_control = bad, .msg_controllen = 24}, 0));
  SHOW(connect(sockets[0], bad, 20));
  SHOW(close(ends[0]) + close(ends[1]) + close(sockets[0]) + close(sockets[1]));
  SHOW(poll(bad, 1, 0));
  SHOW(syscall(SYS_ppoll, NULL, 0, bad, NULL, 8));
  SHOW(syscall(SYS_select, 1, bad, NULL, NULL, NULL));
  SHOW(syscall(SYS_select, 0, NULL, NULL, NULL, bad));
  SHOW(syscall(SYS_pselect6, 0, NULL, NULL, NULL, NULL, bad));
  SHOW(nanosleep(bad, NULL));
  SHOW(syscall(SYS_rt_sigaction, SIGUSR2, bad, NULL, 8));
  SHOW(sigprocmask(SIG_BLOCK, NULL, bad));
  SHOW(syscall(SYS_rt_sigsuspend, bad, 8));
  SHOW(syscall(SYS_rt_sigtimedwait, bad, NULL, NULL, 8));
  SHOW(sigaltstack(NULL, bad));
  if (fork() == 0) _exit(0);
  SHOW(wait(bad));
}

static void* try_all(void* state) {
  struct stat status;
  void* const pointers[] = {(void*)8, edge, beyond_file, (void*)0x12345678000, (void*)-kPage};
  for (size_t i = 0; i < sizeof pointers / sizeof *pointers; i++) {
    printf("-- %s, pointer %zu\n", (char*)state, i);
    try_file(".", pointers[i]);
    try_file(local_folder, pointers[i]);
    try_others(pointers[i]);
  }
  SHOW(stat(memcpy(edge - 5, "saved", 5), &status));
  SHOW(stat(memcpy(edge - 6, "saved", 6), &status));
  return NULL;
}

static void on_fault(int signal) { _exit(signal); }
static void on_signal(int signal) { try_all("in a handler that blocks faults"); }
static void unblock(int signal) { sigprocmask(SIG_SETMASK, &(sigset_t){}, NULL); }

int main(int count, char** arguments) {
  local_folder = arguments[1];
  edge = (char*)mmap(NULL, 2 * kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) + kPage;
  mprotect(edge, kPage, PROT_NONE);
  read_only = mmap(NULL, kPage, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  beyond_file = mmap(NULL, kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE, memfd_create("empty", 0), 0);
  try_all("plainly");

  sigaltstack(&(stack_t){.ss_sp = malloc(1 << 16), .ss_size = 1 << 16}, NULL);
  sigaction(SIGSEGV, &(struct sigaction){.sa_handler = on_fault, .sa_flags = SA_ONSTACK}, NULL);
  try_all("with a handler on an alternate stack");
  signal(SIGSEGV, SIG_IGN);
  try_all("ignoring faults");
  signal(SIGSEGV, SIG_DFL);

  struct sigaction action = {.sa_handler = on_signal};
  sigfillset(&action.sa_mask);
  sigaction(SIGUSR1, &action, NULL);
  raise(SIGUSR1);

  pthread_t thread;
  sigprocmask(SIG_SETMASK, &action.sa_mask, NULL);
  try_all("blocking faults");
  pthread_create(&thread, NULL, try_all, "in a thread that inherits the mask");
  pthread_join(thread, NULL);

  signal(SIGUSR1, unblock);
  raise(SIGUSR1);
  sigsuspend(&(sigset_t){});
  try_all("after a handler has put the mask back");
  return 0;
}

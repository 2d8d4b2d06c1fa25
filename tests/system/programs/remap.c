// remap PATH: changes mappings in ways that the table of mappings must follow, and prints what it finds.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kPage = 4096, kPages = 64, kReadWrite = PROT_READ | PROT_WRITE };
static const char* path;

static void guess(void) { access("absent", F_OK); }

// Page N starts with the letter 'A' + N.
static int make_file(void) {
  const int file = open(path, O_RDWR | O_CREAT | O_TRUNC, 0644);
  ftruncate(file, kPages * kPage);
  for (int n = 0; n < kPages; n++) pwrite(file, &(char){'A' + n}, 1, n * kPage);
  return file;
}

static void show(const char* what, const char* memory, int pages) {
  printf("%s:", what);
  if (memory == MAP_FAILED) printf(" %s", strerror(errno));
  for (int n = 0; memory != MAP_FAILED && n < pages; n++) printf(" %c", memory[n * kPage] ?: '0');
  puts("");
}

static int is_mapped(void* page) { return msync(page, kPage, MS_ASYNC) == 0; }

static void grow_and_move(int sharing) {
  const int file = make_file();
  guess();
  char* memory = mmap(0, 2 * kPage, kReadWrite, sharing, file, kPage);
  memory[kPage] = '!';
  show("grown", memory = mremap(memory, 2 * kPage, 4 * kPage, MREMAP_MAYMOVE), 4);
  char* room = mmap(0, 41 * kPage, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  show("moved", memory = mremap(memory, 4 * kPage, 40 * kPage, MREMAP_MAYMOVE | MREMAP_FIXED, room), 40);
  guess();
  show("hemmed in", mremap(memory, 40 * kPage, 42 * kPage, 0), 1);
  show("moved on", memory = mremap(memory, 40 * kPage, 42 * kPage, MREMAP_MAYMOVE), 42);
  show("shrunk", memory = mremap(memory, 42 * kPage, 3 * kPage, 0), 3);
  munmap(memory + kPage, kPage), guess();
  memory[2 * kPage] = '?';
  char saved;
  pread(file, &saved, 1, 3 * kPage);
  printf("with a hole: %d %d %c\n", is_mapped(memory + kPage), is_mapped(memory + 3 * kPage), saved);
  munmap(memory, 3 * kPage), close(file);
}

static void change_protection(void) {
  const int file = make_file(), reader = open(path, O_RDONLY);
  char* view = mmap(0, kPage, PROT_READ, MAP_SHARED, reader, 0);
  printf("a reader may not write: %s\n", mprotect(view, kPage, kReadWrite) ? strerror(errno) : "it may");
  munmap(view, kPage);
  char* memory = mmap(0, 3 * kPage, PROT_READ, MAP_SHARED, file, 0);
  guess(), mprotect(memory + kPage, kPage, kReadWrite), guess();
  memory[kPage] = '!';
  guess();
  int* word = (int*)(memory + kPage + 8);
  const long woken = syscall(SYS_futex, &(int){0}, FUTEX_WAKE_OP, 1, 1, word, FUTEX_OP(FUTEX_OP_SET, 7, FUTEX_OP_CMP_EQ, 0));
  printf("the kernel has stored: %ld %d\n", woken, *word);
  show("partly writable", memory, 3);
  munmap(memory, 3 * kPage), close(file), close(reader);
}

static void advise_about_fork(void) {
  char* memory = mmap(0, 5 * kPage, kReadWrite, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (int n = 0; n < 5; n++) memory[n * kPage] = 'a' + n;
  printf("advice: %d", madvise(memory, 3 * kPage, MADV_DONTFORK));
  printf(" %d\n", madvise(memory + 3 * kPage, 2 * kPage, MADV_WIPEONFORK));
  madvise(memory + kPage, kPage, MADV_DOFORK), madvise(memory + 4 * kPage, kPage, MADV_KEEPONFORK);
  // New memory at the same address has no advice.
  mmap(memory + 2 * kPage, kPage, kReadWrite, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
  memory[2 * kPage] = 'n';
  guess();
  if (fork() == 0) {
    printf("the child has the first page: %d\n", is_mapped(memory));
    show("child", memory + kPage, 4);
    _exit(0);
  }
  wait(0), guess();
  show("parent", memory, 5);
}

static void keep_a_lock(void) {
  const int file = make_file(), other = open(path, O_RDONLY);
  char* memory = mmap(0, kPage, PROT_READ, MAP_SHARED, file, 0);
  flock(file, LOCK_EX), close(file);
  printf("a mapping keeps a lock: %d", flock(other, LOCK_EX | LOCK_NB));
  munmap(memory, kPage);
  printf(" %d\n", flock(other, LOCK_EX));
  close(other);
}

static void* use_stack(void* unused) {
  for (volatile char *at = (char*)&unused, *end = at - 100000; at > end; at -= 1024) (void)*at;
  return 0;
}

static void grow_a_stack(void) {
  enum { kRoom = 4 << 20 };
  char* top = (char*)mmap(0, kRoom, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) + kRoom;
  munmap(top - kRoom, kRoom);
  mmap(top - 4 * kPage, 4 * kPage, kReadWrite, MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS | MAP_GROWSDOWN, -1, 0);
  pthread_attr_t attributes;
  pthread_t thread;
  pthread_attr_init(&attributes), pthread_attr_setstack(&attributes, top - 32 * kPage, 32 * kPage);
  pthread_create(&thread, &attributes, use_stack, 0), pthread_join(thread, 0);
  puts("a stack has grown");
}

int main(int count, char** words) {
  path = words[1];
  setvbuf(stdout, 0, _IOLBF, 0);
  grow_a_stack();
  grow_and_move(MAP_PRIVATE), grow_and_move(MAP_SHARED);
  change_protection(), advise_about_fork(), keep_a_lock();
}

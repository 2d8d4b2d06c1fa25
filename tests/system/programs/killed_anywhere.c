// killed_anywhere steps|pipe|counter LOCAL-FOLDER: for each "f" of input, forks a child that says its pid, waits for another byte,
// and does some work, during which it is killed. Then says what is left of that work, after checking it.
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

static char folder[32], file[64], moved[64], local[4096], bytes[40000], found[sizeof bytes + 1];
static int ends[2];

static int holds_bytes(const char* path) {
  const int fd = open(path, O_RDONLY), size = fd < 0 ? 0 : read(fd, found, sizeof found);
  assert(size == 0 || (size == sizeof bytes && memcmp(found, bytes, size) == 0));
  close(fd);
  return size > 0;
}

static void take_steps() {
  mkdir(folder, 0755);
  write(open(file, O_WRONLY | O_CREAT, 0644), bytes, sizeof bytes);
  rename(file, moved);
  write(open(local, O_WRONLY | O_CREAT, 0644), bytes, sizeof bytes);
  write(ends[1], "done", 4);
}

// Each step is whole or absent, and none is there without those before it.
static int count_steps() {
  close(ends[1]);
  const int is_moved = holds_bytes(moved);
  const int made[] = {access(folder, F_OK) == 0, is_moved || access(file, F_OK) == 0, is_moved || holds_bytes(file), is_moved,
                      access(local, F_OK) == 0, holds_bytes(local), read(ends[0], found, 9) == 4};
  int count = 0;
  for (int i = 0; i < 7; i++) assert(!made[i] || count++ == i);
  return count;
}

// Only the kernel can pass a descriptor, so what is unread must move there.
static void make_real(int fd) {
  int pair[2];
  socketpair(AF_UNIX, SOCK_DGRAM, 0, pair);
  struct {
    struct cmsghdr header;
    int fd;
  } rights = {{CMSG_LEN(sizeof fd), SOL_SOCKET, SCM_RIGHTS}, fd};
  sendmsg(pair[0], &(struct msghdr){.msg_control = &rights, .msg_controllen = sizeof rights}, 0);
}

int main(int count, char** words) {
  const int steps = count == 3 && strcmp(words[1], "steps") == 0, counter = count == 3 && strcmp(words[1], "counter") == 0;
  uint64_t number = 1;
  char key;
  memset(bytes, 'x', sizeof bytes);
  for (int round = 0; read(0, &key, 1) == 1; round += key == 'f') {
    if (key != 'f') continue;  // the last child did not live to read it
    sprintf(folder, "%d", round), sprintf(file, "%d/file", round), sprintf(moved, "%d/moved", round);
    sprintf(local, "%s/%d", words[2], round);
    counter ? ends[0] = eventfd(0, 0), ends[1] = dup(ends[0]) : pipe(ends);
    if (!steps) write(ends[1], &number, sizeof number);
    if (fork() == 0) {
      dprintf(1, "%d %d\n", getpid(), ends[1]);
      read(0, &key, 1);
      steps ? take_steps() : make_real(ends[0]);
      raise(SIGSTOP);
    }
    int status;
    assert(wait(&status) > 0 && WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL);
    if (!steps) make_real(ends[0]), close(ends[1]);
    uint64_t unread[4] = {};
    const int left = steps ? count_steps() : (read(ends[0], unread, sizeof unread), unread[0] + unread[1] + unread[2]);
    dprintf(1, "%d\n", left);
    close_range(3, 500, 0);
  }
}

// Preloaded into the daemon. Its first question about the kernel's cached pages is SECONDS late.
#define _GNU_SOURCE
#include <linux/fuse.h>
#include <stdatomic.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

ssize_t writev(int file, const struct iovec* pieces, int count) {
  static atomic_flag was_late = ATOMIC_FLAG_INIT;
  const struct fuse_out_header* header =
      count == 2 && pieces[0].iov_len == sizeof *header ? pieces[0].iov_base : NULL;
  if (header && header->unique == 0 && header->error == FUSE_NOTIFY_RETRIEVE &&
      !atomic_flag_test_and_set(&was_late)) {
    fputs("held up\n", stderr);
    sleep(SECONDS);
  }
  return syscall(SYS_writev, file, pieces, count);
}

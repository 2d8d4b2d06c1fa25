// Writes four blocks and reads them back, all asynchronously. It says so, and waits for a line.
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { kCount = 4, kSize = 4096 };

static void transfer(aio_context_t context, int file, int operation, const char* blocks) {
  struct iocb requests[kCount], *list[kCount];
  struct io_event events[kCount];
  for (long i = 0; i < kCount; i++) {
    requests[i] = (struct iocb){.aio_lio_opcode = operation,
                                .aio_fildes = file,
                                .aio_buf = (long)(blocks + i * kSize),
                                .aio_nbytes = kSize,
                                .aio_offset = i * kSize};
    list[i] = &requests[i];
  }
  assert(syscall(SYS_io_submit, context, kCount, list) == kCount);
  assert(syscall(SYS_io_getevents, context, kCount, kCount, events, NULL) == kCount);
  for (int i = 0; i < kCount; i++) assert(events[i].res == kSize);
}

int main(int count, char** words) {
  const int file = open(words[1], O_RDWR | O_CREAT | (count > 2 ? O_DIRECT : 0), 0644);
  char* blocks =
      mmap(NULL, 2 * kCount * kSize, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  aio_context_t context = 0;
  assert(write(file, memset(blocks, 'o', kSize), kSize) == kSize);
  assert(syscall(SYS_io_setup, kCount, &context) == 0);
  transfer(context, file, IOCB_CMD_PWRITE, memset(blocks, 'n', kCount * kSize));
  transfer(context, file, IOCB_CMD_PREAD, blocks + kCount * kSize);
  assert(memcmp(blocks, blocks + kCount * kSize, kCount * kSize) == 0);
  transfer(context, file, IOCB_CMD_PWRITE, memset(blocks, 'z', kCount * kSize));
  return write(1, "done\n", 5) != 5 || read(0, blocks, 1) != 1;
}

// Makes the 32-bit call readlink("link"), whose number is that of a 64-bit creat, for each byte of
// input. It answers with "y" or "n". It uses no C library, so it builds for either size of word.
static const char path[] = "link";
static char buffer[64];

static int call(int number, int first, int second, int third) {
  __asm__ volatile("int $0x80" : "+a"(number) : "b"(first), "c"(second), "d"(third) : "memory");
  return number;
}

void start(void) {
  enum { kExit = 1, kRead = 3, kWrite = 4, kReadLink = 85 };
  while (call(kRead, 0, (int)(long)buffer, 1) == 1) {
    const int length = call(kReadLink, (int)(long)path, (int)(long)buffer, sizeof buffer);
    call(kWrite, 1, (int)(long)(length > 0 ? "y\n" : "n\n"), 2);
  }
  call(kExit, 0, 0, 0);
}

// A program whose code and constants each fill two huge pages. It obeys one letter of input at a
// time, and answers each with a line.
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { kBytes = 5 << 20, kPage = 4096 };
static const char constants[kBytes] = {[kBytes / 2] = VALUE};
static volatile char* const value = (char*)&constants[kBytes / 2];
__asm__(".pushsection .text; .fill 5 << 20, 1, 0xc3; .popsection");

static void print_file_at(uintptr_t address) {
  FILE* maps = fopen("/proc/self/maps", "r");
  uintptr_t start, end;
  for (char line[1024]; fgets(line, sizeof line, maps);) {
    if (sscanf(line, "%lx-%lx", &start, &end) == 2 && start <= address && address < end)
      fputs(strchr(line, '/'), stdout);
  }
  fclose(maps);
}

int main(void) {
  setlinebuf(stdout);
  for (int letter; (letter = getchar()) != EOF;) {
    if (letter == 'i') printf("%d\n", getpid());
    if (letter == 'f') print_file_at((uintptr_t)main);
    if (letter == 'p') {
      mprotect((void*)((uintptr_t)value & -kPage), kPage, PROT_READ | PROT_WRITE);
      *value = 99;
      mprotect((void*)((uintptr_t)value & -kPage), kPage, PROT_READ);
    }
    if (letter == 'p' || letter == 'v') access("absent", F_OK), printf("%d\n", *value);
  }
}

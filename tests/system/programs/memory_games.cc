// Changes its memory in every way that an image must follow, with a checkpoint between any two
// changes, and prints a digest.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cfenv>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <random>

namespace {

constexpr size_t kPage = 4096, kPages = 1024;
std::mt19937 dice(1);

char* map(size_t pages) {
  return static_cast<char*>(
      mmap(nullptr, pages * kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
}

void move(char* from, char* to) { mremap(from, kPage, kPage, MREMAP_MAYMOVE | MREMAP_FIXED, to); }

// Between pages that cannot be touched, so that the layout is the same after a swap.
char* fenced_page() {
  char* three = map(3);
  mprotect(three, 3 * kPage, PROT_NONE);
  mprotect(three + kPage, kPage, PROT_READ | PROT_WRITE);
  return three + kPage;
}

}  // namespace

int main() {
  char *memory = map(kPages), *left = fenced_page(), *right = fenced_page(),
       *sealed = fenced_page();
  char* spare = fenced_page();
  char* heap = static_cast<char*>(sbrk(2 * kPage)) + kPage;
  memset(memory, 1, kPages * kPage);
  *left = 1, *right = 2, *sealed = 3;
  mprotect(sealed, kPage, PROT_READ);
  const int log = open("log", O_WRONLY | O_CREAT, 0644);
  uint64_t digest = 0;
  for (int step = 0; step < 300; step++) {
    char* page = memory + dice() % 64 * kPage;
    switch (dice() % 40) {
      case 0:
        move(left, spare), move(right, left), move(spare, right);
        mmap(spare, kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
        break;
      case 1:
        mprotect(sealed, kPage, PROT_READ | PROT_WRITE), ++*sealed;
        mprotect(sealed, kPage, PROT_READ);
        break;
      case 2:
        ++*page;
        if (fork() == 0) usleep(30'000), _exit(0);
        break;
      case 3 ... 6:
        sbrk(-2 * kPage), sbrk(2 * kPage);
        break;
      case 7 ... 12:
        fesetround(step % 2 ? FE_UPWARD : FE_DOWNWARD);
        break;
      case 13 ... 22:
        madvise(page, kPage, MADV_DONTNEED);
        if (step % 2) digest += *static_cast<volatile char*>(page);
        break;
      default:
        *page += 3, *heap += 5;
    }
    // An effect, a cut, and a guess.
    write(log, "x", 1);
    usleep(7000);
    access("log", R_OK);
    digest = digest * 31 + *left + 2 * *right + *sealed + *heap + fegetround();
    if (step % 3 != 0) continue;
    for (size_t i = 0; i < 64; i++) digest = digest * 31 + memory[i * kPage];
  }
  while (wait(nullptr) > 0) {
  }
  printf("%lu\n", digest);
}

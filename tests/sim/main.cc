#include <sys/mman.h>
#include <sys/personality.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstdio>
#include <cstring>
#include <map>
#include <memory_resource>
#include <span>

#include "sim/world.h"

namespace ahead::sim {
namespace {

constexpr char kUsage[] =
    "Usage: %s SEED                 replay one seed, and tell what happens\n"
    "       %s FIRST COUNT [JOBS]   run many, and print the totals\n";

struct Total {
  std::atomic<const char*> name;
  std::atomic<uint64_t> amount;
};

// Shared with every seed's process.
std::span<Total> totals() {
  constexpr size_t kMost = 128;
  static void* const memory = ::mmap(nullptr, kMost * sizeof(Total), PROT_READ | PROT_WRITE,
                                     MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  return {static_cast<Total*>(memory), kMost};
}

// Abseil seeds its hash tables with addresses, which decides what the sequencer's cache evicts.
void fix_addresses(char** arguments) {
  const int persona = ::personality(0xffffffff);
  if (persona & ADDR_NO_RANDOMIZE || ::personality(persona | ADDR_NO_RANDOMIZE) < 0) return;
  if (::personality(0xffffffff) & ADDR_NO_RANDOMIZE) ::execv("/proc/self/exe", arguments);
}

[[noreturn]] void run_seed(uint64_t seed, bool tracing) {
  const rlimit endless{20, 21};
  ::setrlimit(RLIMIT_CPU, &endless);
  begin(seed, tracing);
  simulate();
  count("fingerprint", fingerprint());
  trace("passed");
  remove_scratch_folder(::getpid());
  ::_exit(0);
}

int run_seeds(uint64_t first, uint64_t seeds, size_t jobs) {
  // Not on the heap: each seed must start from the same one, since addresses order hash tables.
  static std::array<std::byte, 1 << 18> room;
  std::pmr::monotonic_buffer_resource arena(room.data(), room.size());
  std::pmr::unsynchronized_pool_resource pool(&arena);
  std::pmr::map<pid_t, uint64_t> running(&pool);
  uint64_t failed = 0;
  for (uint64_t next = first; next < first + seeds || !running.empty();) {
    if (next < first + seeds && running.size() < jobs) {
      const pid_t pid = ::fork();
      if (pid < 0) return std::perror("fork"), 2;
      if (pid == 0) run_seed(next, false);
      running[pid] = next++;
      continue;
    }
    int status = 0;
    const pid_t ended = ::wait(&status);
    const uint64_t seed = running.extract(ended).mapped();
    if (WIFSIGNALED(status)) remove_scratch_folder(ended);
    if (WIFSIGNALED(status)) std::printf("seed %lu: %s\n", seed, ::strsignal(WTERMSIG(status)));
    std::fflush(stdout);
    failed += status != 0;
  }
  std::map<std::string, uint64_t> sorted{{"seeds", seeds}, {"seeds failed", failed}};
  for (const Total& total : totals()) {
    if (total.name) sorted[total.name.load()] += total.amount;
  }
  for (const auto& [name, amount] : sorted) std::printf("%20lu  %s\n", amount, name.c_str());
  return failed > 0;
}

}  // namespace

void count(const char* name, uint64_t amount) {
  for (Total& total : totals()) {
    const char* known = total.name;
    if (!known && total.name.compare_exchange_strong(known, name)) known = name;
    if (known == name) return void(total.amount += amount);
  }
}

}  // namespace ahead::sim

int main(int count, char** arguments) {
  using namespace ahead::sim;
  uint64_t numbers[] = {0, 0, 1};
  bool understood = count >= 2 && count <= 4;
  for (int i = 1; i < count && understood; i++) {
    char* end = nullptr;
    numbers[i - 1] = std::strtoull(arguments[i], &end, 10);
    understood = end != arguments[i] && *end == '\0' && numbers[2] > 0;
  }
  if (!understood) return std::fprintf(stderr, kUsage, arguments[0], arguments[0]), 2;
  fix_addresses(arguments);
  totals();
  if (count == 2) run_seed(numbers[0], true);
  return run_seeds(numbers[0], numbers[1], numbers[2]);
}

#include "sim/world.h"

#include <unistd.h>

#include <cstdio>
#include <filesystem>
#include <map>
#include <random>

namespace ahead::sim {
namespace {

struct World {
  uint64_t seed = 0;
  bool tracing = false;
  std::mt19937_64 random;
  uint64_t fingerprint = 0;
  Time now = kSecond;
  std::multimap<Time, Event> events;  // those of one moment stay in order
} world;

void note(uint64_t value) { world.fingerprint = (world.fingerprint ^ value) * 0x100000001b3; }

// In memory if possible, which is quicker and never gives an inode's number to another.
std::string scratch_folder_of(pid_t pid) {
  static const char* const parent = ::access("/dev/shm", W_OK) == 0 ? "/dev/shm" : "/tmp";
  return concat(parent, "/ahead-simulation-", pid);
}

}  // namespace

void begin(uint64_t seed, bool tracing) {
  world.seed = seed;
  world.tracing = tracing;
  world.random.seed(seed);
}

uint64_t fingerprint() { return world.fingerprint; }

uint64_t below(uint64_t limit) {
  note(limit);
  return world.random() % limit;
}

Time now() { return world.now; }

void after(Time delay, Event event) { world.events.emplace(world.now + delay, std::move(event)); }

void keep_doing(Time gap, Event event) {
  after(1 + up_to(gap), [gap, event = std::move(event)]() mutable {
    event();
    keep_doing(gap, std::move(event));
  });
}

bool run_until(Time deadline, const std::function<bool()>& done) {
  while (!done()) {
    if (world.events.empty() || world.events.begin()->first > deadline) return false;
    const auto next = world.events.extract(world.events.begin());
    note(world.now = next.key());
    next.mapped()();
  }
  return true;
}

void Channel::send(Time delay, Event event) {
  stall_until(now() + delay);
  after(free_at_ - now(), std::move(event));
}

std::string scratch_folder() {
  static const std::string folder = [] {
    const std::string path = scratch_folder_of(::getpid());
    remove_scratch_folder(::getpid());
    expect(::mkdir(path.c_str(), 0700) == 0, "cannot make ", path);
    return std::filesystem::canonical(path).string();
  }();
  return folder;
}

void remove_scratch_folder(pid_t seeds_process) {
  std::error_code absent;
  std::filesystem::remove_all(scratch_folder_of(seeds_process), absent);
}

bool tracing() { return world.tracing; }

void write_trace(const std::string& line) {
  const OnHost on_host;
  std::printf("%12.6f  %s\n", static_cast<double>(now()) / kSecond, line.c_str());
  std::fflush(stdout);
}

void fail_with(const std::string& why) {
  const OnHost on_host;
  remove_scratch_folder(::getpid());
  std::printf("seed %lu: %s\n", world.seed, why.c_str());
  std::fflush(stdout);
  ::_exit(1);
}

}  // namespace ahead::sim

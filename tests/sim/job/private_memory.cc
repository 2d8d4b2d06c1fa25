#include "sim/job/private_memory.h"

#include <sys/mman.h>

#include <set>

#include "run/runtime/kernel/program.h"
#include "sim/world.h"

extern "C" [[noreturn]] void start_runtime(long* top);

namespace ahead::sim {
namespace {

using namespace run;

// Every mapping gets this much, and no address is given out twice.
constexpr size_t kMappingBytes = 64 * kMiB;
// Those of the process that is in place.
std::set<char*> mappings;

// The runtime fills its buffers from the front.
std::string used_part(const char* start) {
  static constexpr char kZeros[kPage] = {};
  size_t used = 0;
  while (used < kMappingBytes && std::memcmp(start + used, kZeros, kPage) != 0) used += kPage;
  return {start, used};
}

}  // namespace

SavedMemory save_memory(const void* stack_pointer) {
  expect(as_word(&program() + 1) - as_word(std::end(program().descriptors)) < 64,
         "the simulator copies a Program only as far as its descriptors, which must come last");
  const auto* end = reinterpret_cast<const char*>(&program().descriptors[kFewDescriptors]);
  SavedMemory saved{.core{static_cast<const char*>(stack_pointer), end}};
  mappings.insert(thread().scratch);
  for (char* start : mappings) saved.mappings[start] = used_part(start);
  return saved;
}

void restore_memory(void* stack_pointer, const SavedMemory& saved) {
  saved.core.copy(static_cast<char*>(stack_pointer), saved.core.size());
  mappings.clear();
  for (const auto& [start, bytes] : saved.mappings) {
    mappings.insert(start);
    std::memset(start, 0, used_part(start).size());
    bytes.copy(start, bytes.size());
  }
}

long map_private_memory(size_t bytes) {
  expect(bytes <= kMappingBytes, "the simulated kernel maps nothing so large");
  void* start = ::mmap(nullptr, kMappingBytes, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  mappings.insert(static_cast<char*>(start));
  return as_word(start);
}

void unmap_private_memory(long address) { mappings.erase(reinterpret_cast<char*>(address)); }

char* top_of_first_stack() { return first_memory + STACK_GUARD_BYTES + STACK_BYTES; }

void start_runtime() {
  // The count of arguments, and then the arguments, environment and auxiliary vector.
  static long initial_stack[] = {2, as_word("ahead-runtime"), as_word("random-program"), 0, 0, 0,
                                 0};
  ::start_runtime(initial_stack);
}

}  // namespace ahead::sim

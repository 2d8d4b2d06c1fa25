#include "sim/job/private_memory.h"

#include <sys/mman.h>

#include <span>
#include <vector>

#include "run/runtime/kernel/program.h"
#include "sim/world.h"

extern "C" [[noreturn]] void start_runtime(long* top);

namespace ahead::sim {
namespace {

using namespace run;

// The sizes of the mappings of the process that is in place. No address is given out twice.
std::map<char*, size_t> mappings;

// Calls `visit` with each page that any process has touched. The mappings are large and sparse.
void for_each_touched_page(char* start, size_t bytes, auto visit) {
  char* const first = start - as_word(start) % kPage;
  std::vector<unsigned char> is_resident((start + bytes - first + kPage - 1) / kPage);
  expect(::mincore(first, start + bytes - first, is_resident.data()) == 0, "mincore failed");
  for (size_t page = 0; page < is_resident.size(); page++) {
    if (is_resident[page] & 1)
      visit(std::span(std::max(start, first + page * kPage),
                      std::min(start + bytes, first + (page + 1) * kPage)));
  }
}

}  // namespace

SavedMemory save_memory(const void* stack_pointer) {
  expect(as_word(&program() + 1) - as_word(std::end(program().descriptors)) < 64,
         "the simulator copies a Program only as far as its descriptors, which must come last");
  const auto* end = reinterpret_cast<const char*>(&program().descriptors[kFewDescriptors]);
  SavedMemory saved{.core{static_cast<const char*>(stack_pointer), end}};
  mappings[thread().scratch] = Thread::kScratchBytes;
  saved.mappings = mappings;
  for (const auto& [start, bytes] : mappings) {
    for_each_touched_page(start, bytes, [&](std::span<char> page) {
      saved.pages[page.data()].assign(page.data(), page.size());
    });
  }
  return saved;
}

void restore_memory(void* stack_pointer, const SavedMemory& saved) {
  saved.core.copy(static_cast<char*>(stack_pointer), saved.core.size());
  mappings = saved.mappings;
  for (const auto& [start, bytes] : mappings)
    for_each_touched_page(start, bytes, [](std::span<char> page) { std::ranges::fill(page, 0); });
  for (const auto& [start, bytes] : saved.pages) bytes.copy(start, bytes.size());
}

long map_private_memory(size_t bytes) {
  void* start = ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  mappings[static_cast<char*>(start)] = bytes;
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

// What the parts of borrowed.h have in common: where a mapping lies, and how its loan ends.
#pragma once

#include <sys/mman.h>

#include "run/runtime/mm/borrowed.h"

namespace ahead::run {

inline constexpr int kReadWrite = PROT_READ | PROT_WRITE;
inline constexpr Time kRestAfterRecall = 100 * kMillisecond;

inline size_t whole_pages(size_t length) { return (length + kPage - 1) / kPage * kPage; }

// A vfork child has none of its own.
inline std::span<Borrowed> mappings() {
  return {program().borrowed, program().borrows_memory ? 0 : program().borrowed_count};
}

void drop(Borrowed& mapping);
char* map_private(char* place, size_t length, int flags = 0);
char* next_place(const Borrowed& wanted);
bool fits_in(const Borrowed& mapping, uint64_t size);
void prepare_for_recalls();

bool holds_robust_mutex();
void write_all_changes();
void end_loan(Borrowed& mapping);
// Ends every loan, and maps the files for real.
void give_back();

}  // namespace ahead::run

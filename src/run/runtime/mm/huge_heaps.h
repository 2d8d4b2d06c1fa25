// Gives a growing heap transparent huge pages.
//
// A compiler spends a tenth of its time on the first touch of each page of its heap, and on freeing
// those at its exit. 2 MiB cost about 800 µs that way, and 200 µs as one huge page. Linux makes a
// huge page only where a whole one is mapped before it is touched, and malloc moves the break by
// 128 KiB at a time. So the kernel's break is kept at the next boundary, beyond the program's.
//
// A program can tell only by its size, as on a machine that has huge pages on for everybody, and by
// not getting SIGSEGV just beyond its break. See journal/huge-heaps.md.
#pragma once

#include <cstddef>
#include <cstdint>

namespace ahead::run {

// Where a heap that could start at `lowest`, which is random, had better start. Most programs need
// little, and those stay below the first huge page.
uint64_t place_heap(uint64_t lowest);

long sys_brk(uint64_t wanted);

// For a private anonymous mapping that the program has just made.
void offer_huge_pages(long start, size_t length, int protection, int flags);

}  // namespace ahead::run

// Gives a growing heap transparent huge pages.
//
// A compiler spends a tenth of its time on the first touch of each page of its heap, and on freeing
// those at its exit. 2 MiB cost about 800 µs that way, and 200 µs as one huge page. Linux makes a
// huge page only where a whole one is mapped before it is touched, and malloc moves the break by
// 128 KiB at a time. So the kernel's break is kept at the next boundary, beyond the program's.
//
// A program can tell by its size, as on a machine that has huge pages on for everybody, and by not
// finding the addresses just beyond its break unmapped. Its own mappings get no advice, which could
// not be taken back: mremap would stretch it over gigabytes, and fails where it ends. See
// journal/huge-heaps.md.
#pragma once

#include <cstddef>
#include <cstdint>

namespace ahead::run {

// Where a heap that could start at `lowest`, which is random, had better start. Most programs need
// little, and those stay below the first huge page.
uint64_t place_heap(uint64_t lowest);

long sys_brk(uint64_t wanted);

// Before the program maps something at an address of its own choice.
void make_way_beyond_break(const void* start, size_t length);

}  // namespace ahead::run

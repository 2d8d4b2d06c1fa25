# A mapping just beyond the break went with the heap

Bug: heap1
Found by: a reading of the code for huge heaps

**How it showed.** A process with a heap of many megabytes mapped a page at a fixed address just beyond its break. The heap could then grow over that page, and when it shrank the process got `SIGSEGV`.

**Cause.** The kernel's break is [kept at the next huge page's boundary](../huge-heaps.md), and the surplus was given back only before an `mmap` that the runtime saw.
The filter let every private anonymous `mmap` of unpatched code through. `mremap` with `MREMAP_FIXED` had the same crash, and `shmat` at such an address failed.

**Fix.** The filter traps an `mmap` that names an address, and all three calls give the surplus back first.

**Cost.** One trap for each such `mmap` of unpatched code, as when a Go program extends its heap. libc's and the dynamic linker's already came through the runtime.

**Test.** `test_a_mapping_just_beyond_the_break_stops_the_heap_and_outlives_its_shrinking`.

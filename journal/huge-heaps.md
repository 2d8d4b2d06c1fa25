# Huge pages: for programs' heaps, and without the stall

**The problem.** A full build in `ahead shell` took 1.36 times local disk, with 28 more core-seconds of work and 12 more of idle cores ([the table](where-the-time-goes.md)).

## The stall was ours

Each build stopped once or twice in the middle, for up to 200 ms. We recorded every context switch on 32 quiet cores, with its stack (`perf record -a -e cs -c 1 -g --switch-events`), and looked at who slept on what in the deepest dip.

One compiler was in a page fault under the job's lock, asleep on the lock of a page of the job's memory. 56 processes slept behind it. The supervisor's thread for huge pages had run for 88 ms in one `MADV_COLLAPSE`.
To replace a small page that is mapped, the kernel looks into every mapping of the file, and the job's 1,500 processes and checkpoints each have one. That is done for each of 512 pages. It also holds the file's list of mappings,
so `fork`, `mmap` and `exit` slept 3 to 5 s in all. The thread kept 8 to 16 MiB ahead of the heap, but 32 `cat`s that start together take 32 MiB at once, and it then collapsed pages that were in use.

Now a page that is in use is collapsed only while the job has at most 16 processes and checkpoints. That includes its very start, where the same wait had cost a no-op build 9 ms for each page.
Ahead of the heaps, the lead grows with the number of processes. `fallocate` gives the kernel the one small page that it insists on, so that nobody has mapped it. A page that the heap reaches first stays small.

Afterwards a traced build never had fewer than 25 cores busy until its last round of blocks, where three traced builds before had fallen to 2, 14 and 18. Processes slept 3 to 7 s on the job's lock, and 7 to 19 s before. Those were different machines.

The cache's index follows the same rule. What a cold build adds to it stays in small pages until the job is calm.

## Heaps

| 2 MiB of fresh heap, touched and freed, on a busy machine | µs |
|---|---|
| By page faults | 690 to 930 |
| By `MADV_POPULATE_WRITE`, 128 KiB at a time | 420 to 680 |
| As one huge page | 190 to 220 |

So a huge page pays once a quarter of it is used. The benchmark's `cc1` takes 1,620 faults, of which 620 are in its `brk` heap and about 560 in anonymous mappings.

[An earlier try](where-the-time-goes.md) remembered which programs had large heaps, and was dropped since two builds each showed no gain by the clock. That was too few: builds differ by 0.3 s.
This one needs no memory of programs. The heap starts 640 to 896 KiB below a boundary, so small programs never reach a huge page.

| Six full builds each, in turn, on 32 quiet cores | Seconds: median; range | User; system, core-s |
|---|---|---|
| Local disk | 4.12; 4.07 to 4.42 | 70; 33 |
| `ahead shell` without | 5.55; 5.22 to 5.72 | 82; 51 |
| With | 5.34; 5.10 to 5.67 | 83; 47 |

The ranges overlap, and the stall was still in both. The 4 core-seconds are what we kept it for.

**What is imitated** is only growth. The kernel's break goes to the next boundary, and the program is told its own. Whatever shrinks, fails or exceeds `RLIMIT_DATA` is the kernel's to answer, so pages that come back are zeros.
The heap's address loses two bits of its randomness.

**Sparse memory is the danger.** A simulator that touches one page in each 2 MiB would take 512 times the memory, on a machine whose administrator has chosen `madvise` to prevent just that. A process therefore earns 24 KiB of advice with each page fault,
and 512 MiB at most. A huge page counts as one fault, so a seventh of a dense heap stays small.

**Anonymous mappings of 2 MiB or more had the advice too, and lost it.** The table above was measured with it. The advice belongs to the mapping, and Linux has no call that takes it back:

| A program that | Local disk | With the advice |
|---|---|---|
| Grows 4 MiB to 2 GiB with `realloc`, and stores once in each 2 MiB | 5 MiB resident | 2,048 MiB |
| Maps a part of a mapping afresh, or extends it by a second `mmap`, and gives the whole to `mremap` | It moves | `EFAULT`, since the parts differ and do not merge |

`MADV_NOHUGEPAGE` at the `mremap` would cure the first, but slow such a program where huge pages are on for everybody. It does not cure the second.
That gives up a part of the gain, and all of it for a small compile. `cc -O2 -S` of 60 short functions took 3,663 page faults with the advice, 4,587 without, and 4,249 to 4,560 with the policy off (medians of five, on a busy machine). The full build has not been timed since.

A mapping that the program puts just beyond its break met the kernel's larger heap, and went with it when that shrank. The surplus is now given back first. That takes [seeing every call that names an address](bugs/a-mapping-went-with-the-heap.md).

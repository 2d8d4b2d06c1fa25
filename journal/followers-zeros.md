# A follower of a log read zeros

Closes pages2.

## The problem

On Linux 6.1 and 5.10 under QEMU, a program that followed a log on the plain mount now and then [read NULs for the newest lines](older-kernels.md#runs-on-real-kernels). Two holes
[had been closed](page-keeper.md#a-second-reading), and one run in six still failed. The test passed when we tried it again, so we read 6.1.197's source and found two races.
Neither has to do with the kernel's age. Each needs a thread to stand still within a few instructions, as an emulated processor on a busy machine often does.

| | In the kernel | What goes wrong |
|---|---|---|
| The reader's | `filemap_read` takes hold of the page, and then reads the file's size | In between, the daemon drops that page and lets the file grow. The reader still holds it, and copies its padding |
| The looker's | `fuse_change_attributes` takes a larger size, and then, under no lock, zeroes the cached bytes beyond it | In between, the file grows again and its page is read. The new line is zeroed in the cache |

## Showing them

30,000 mappings beyond the file's end, which `truncate_pagecache` must go through, showed nothing on 7.3 or 6.1. What worked was a kernel module in the guest, with a `kretprobe` that spins for 400 ms:
after one `filemap_get_pages` in four, or before and after one `truncate_pagecache` in twelve. One program appended for 20 s, two read the page, and one called `stat`.

| Reads with zeros | Reader stalled; writer on that mount | ... on another client | Looker stalled; writer on that mount | ... on another client |
|---|---|---|---|---|
| Before | 13 and 6 | 15 and 14 | 0 | 1 |
| With only the looker's fix | 50 | 51 | | |
| With both, giving a reader up after a second of its running time | 0; then 1 to 5 in five runs with tests on the same cores | 0; then 2 to 6 in four | 0 and 0 | 0 and 0 |
| ... after a second of its ticks, as now | 0 in three runs, with tests on those cores | 0 in three | 0 | 0 |

The earlier guess, and our own first, was the looker's race. The reader's is by far the easier to meet.

## The fixes

**The reader's.** Every read begins with a GETATTR, so the daemon knows which threads [follow](../src/client/fuse/pages/followers.h) a file. If it has given out a padded page, growth now waits after the drop
until each of them has slept or got back to its program. A reader never sleeps between the two steps.

`await_turn_of` took a millisecond of running for that. But a guest counts the time in which its processor is stolen as the thread's. It now also wants a sleep, or a tick of the process's user time. That is exact for a
process with one thread. With several, a sibling's tick counts too. A thread that stays busy in the kernel for a whole second of ticks is not waited for further. The machine's load was 66 to 120 for the last row, and 110 to 180 for the failures above it.

The cost is that an append to a file whose last page has just been read waits for its readers to be scheduled. Other files pay nothing. Side by side on a busy machine, once, the follower's test took 9.6 s for 8.9 with `stat`, and 22.8 for 21.7 with `lseek`.
The module is not in the tree, and no ordinary test can force either race.

| Not built | Why |
|---|---|
| Store the new bytes into the page | `FUSE_NOTIFY_STORE` raises the size before it copies, and cannot reach a page that has been dropped |
| Direct reads | Before Linux 6.6 such a file cannot be mapped, and on any kernel every read would be a request |

**The looker's.** The kernel now hears of growth only from a write's own answer, which zeroes nothing, or from one look-up of the daemon's at a time. No further growth is allowed until that has returned. Any
other reply that might bring growth follows an invalidation, so the kernel (from 5.8 on) ignores its attributes.

Our first version let a page's write-back wait for that turn too, while the look-up waited for the page. `test_look_ups_cut_off_no_store_to_a_mapping_of_a_growing_file` hung every time.
For the same reason neither `ftruncate` nor a write through the page cache can wait for the turn.

## A second reading

**The looker could lose a store.** If a look-up stood still throughout an `ftruncate` and a store to the new part, it then dropped that dirty page, and `fsync` reported nothing. No module is needed to show it: 50,000 mappings
do serve, once they have page tables and the thread is made `SCHED_IDLE` beside a busy loop. On 6.1 the byte was lost at the first such try. Our earlier tries kept it, probably since the busy loop's exit closed the file, which saved the page.
On 7.3 a look-up that brings growth does not go through those mappings, and nothing was lost. Nor was it on either when the colleague had shortened the file.

A resize now waits until each thread that has been given the file's size, the daemon's or a program's, [has slept or got on](../src/client/fuse/pages/lookers.h). It never waits for one that sleeps, so it cannot deadlock.
That leaves, by reading, a looker that is asleep on the last page's lock, and one that is overtaken by a write which takes no turn, or by the file's first open.

**Former readers slowed every append.** A thread stayed a follower for life. With eight busy processes that had each read a log once, an append and a read of it took 179 ms, for 12.6 before these fixes. A thread that has been seen back in its
program is now forgotten until its next read, which gives 12.5 ms. Each figure is from one run of 4 s on a busy machine.

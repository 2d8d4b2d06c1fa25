# The cache: an append-only index in shared memory

**Problem.** Every process of a build maps the cache anew, makes a few hundred look-ups and exits. It may be killed at
any instant, and the daemon must never wait for it. A look-up costs well under a microsecond, so the page faults are the
cost.

**Options.** Only the last was built.

- One seqlock over tables changed in place: readers starve while a cold cache fills, and spin for ever if the daemon is
  stopped in mid-write.
- Reclaiming memory by epochs: readers must announce themselves, which needs a writable mapping and a way to notice a
  killed one.
- Records that never change, in two spaces, with a copying collection. A reader checks one counter after its look-up.
  Collecting also puts neighbours back together, evicts metadata, and leaves one range of bytes that is the snapshot for
  a restart.

The index is a `memfd`, not a file in the cache's folder. "Can be deleted at any time" then holds by itself, and a full
disk cannot send SIGBUS to a compiler.

**Measured**, on the 60,000-file workspace: map the index, resolve the 69 paths of one compile, unmap. The machine was
busy, so the faults are the firmer figure.

| | Faults | Time |
|---|---|---|
| Chunks found by hash alone | 18.4 | 105 µs |
| A file's root chunk linked from its inode | 8.7 | 74 µs |
| The same look-ups again, pages mapped | 0 | 9 µs |

Huge pages might remove most of the rest, but `MADV_COLLAPSE` on the index gave `EINVAL` on a kernel with
`shmem_enabled=never`, the default. At 1% of a compile it was left, until [build-speed](build-speed.md) made it work.
The index for the workspace takes 17 MiB and the daemon 40 MB in all.

**Wrong guesses.**

- *Every leaf of a large file can start on a page.* Not with deduplication: the same bytes may be cached already as a
  small file. Now a chunk is padded exactly if it starts on a page, so its offset says whether it can be mapped.
- *One version for each folder orders its names.* A late fact about one name was dropped because another name had a
  newer one, so a fresh answer from the server could lose to a stale entry. Found by reading, not by a test. Each name
  now carries the version at which it was seen, in padding that was there anyway, and a random test checks that none
  goes back.
- *A failed write to the cache can pass on its errno.* With the folder being deleted between `mkdir` and `open`, `cat`
  was told that its own file did not exist. Only the slower sanitizer build hit it.
- *Evicting on `ENOSPC` handles a small disk.* With 12 MB of disk and the default size, a read of 80 MB never ended,
  presumably because the one segment filled the disk and went whole, and read-ahead filled the next before the reader
  got there. The capacity now follows the free space. The test for that then hung on a disk with no room at all: each
  try evicted only the empty segment that it had just begun.
- *Content guesses show what a job reads.* After an `fstat` the runtime guesses no content, since the attributes cover
  it, and compilers always `fstat`. So hot headers looked unused, and habits held no files. A model of the build had
  hidden this; the first test with a real job showed it. The access guess of `open` is the signal now.

# The kernel's pages are a second copy

Closes uclient9, uclient4, bmount3, bmount6, vmount9, bmount9, and tclient6 (in part by a proof).

## The problem

A store to a mapping stays in the kernel until that writes the page back, and the daemon hears of neither the `mmap` nor the store. It could reach the pages only by
opening the file anew without `FOPEN_KEEP_CACHE`. The kernel then sends one page and waits for it, so 2 MiB took 28 s at 60 ms. That open also needed the root's lock and
broke leases. Two attempts to put it before a `rename` were taken back ([the old entry](bugs/a-rename-overtook-the-stores-to-a-mapping.md)). Jobs pass the pages by altogether.

## The daemon keeps a descriptor

[`PageKeeper`](../src/client/fuse/writeback/page_keeper.h) holds a read-only descriptor of each file that is open both ways, from before that open is answered. `sync_file_range`
on it takes no lock on a file or folder, so it works inside a RENAME, LINK or SETATTR. It is no handle of the daemon's, so a killed mapper still counts as the only opener (vmount9).

| Choice | Why |
|---|---|
| Threads with one table of descriptors of their own, not a process | What matters is only that they do not hold `/dev/fuse`. All of `SelfAccess` now uses that table. They must never wake the client, whose `eventfd` is in the other table |
| The private folder is not pinned | A pin makes `fusermount3 -u` fail for good. A kept file pins it anyway. If the kernel has forgotten it during a CREATE in the root, the open is waited for 2 s and ends after the answer |
| A write lease gives `EAGAIN` | It follows from the descriptor. NFS does the same without a delegation, and no colleague's `open` ever broke such a lease. Two of the three searches of `/proc` for leases are gone (bmount3) |
| Single pages start the rest | A drop, and now each `mmap`, still sends dirty pages one by one. At the second, the keeper starts the rest of the file |

**Before Linux 6.16** the kernel queues copies of the pages, and `sync_file_range` does not wait. `fsync` would, but takes the file's lock, which the RENAME holds. We had planned
an `fsync` at the look-up, but `futimens` and a `link` through `/proc` have none. Instead the keeper closes a hidden file. Its RELEASE leaves the same queue after the pages, one thread
at a time reads the device, and the keeper waits for the WRITEs that it has then seen. It does so twice, since a page that was stored to in flight is sent only after the first answer. One gap is left
by reading: a *folder's* rename can miss stores that were made while another thread's `fsync` of that file is still waiting, since the kernel holds those back.

Which kind of kernel it is was inferred from the protocol's version. Now the helper dirties a hidden page, whose WRITE is not answered, and sees whether a wait for it
sleeps. No answer counts as the old kind, which is safe on both. Mappings of direct files go by the flag that the kernel offers.

## Jobs

[`MappedFiles`](../src/client/mount_state/mapped_files.h) lists such files in a filter in shared memory, and a job reads and writes those through the mount. That replaces asking at
each `open`, which was limited to plain programs and to 128 files.

- **When a file is listed.** Listing every file that is open both ways once made ten appends take 6.6 s for 0.45. So where such a handle is direct, the file is listed only at the first READ that fills a
  page, and its open drops the pages. Appends never wait: the kernel saves nothing beyond the end that it knows. The descriptor that a job opens for one call is now narrowed to
  reading or writing, or it would have kept the file listed for the next call.
- **A write that is on its way** is waited for before that first page is given. One that comes later is spoiled, so that the servers refuse it, and is made again through the mount. A process
  that is too large for checkpoints cannot be refused, so it holds an advisory lock until its writes are saved, and the daemon waits for that. Waiting for *all* jobs'
  writes would be simpler, but a job whose output goes to the mapper would deadlock with it.
- **A read, rename, link or new time** in a batch has the stores saved first. A guess then fails only if there were any. Spoiling those too would have rolled back each
  rename of a folder for as long as any database was open.

**bmount9.** Between the parts of a long write no batch may wait for the mount. Such a batch's steps that come too early are now spoiled in the same way, and their process waits by itself at its third try. The old test never
showed the bug, because a write within `--max-undo` is recorded whole before anybody else gets a turn. With a cap of 16 MiB the new one fails on 0.2.0 in all three cases with a second process.

## Readers

From Linux 6.6 every handle that can write is direct, since `fcntl` can set `O_APPEND` at any time (tclient6). Once a second, open files that have changed have their pages dropped unasked (bmount6). `POSIX_FADV_DONTNEED` was not used: it spares
mapped pages, but the look-up before it does not, and it cannot tell the kernel of a new size. So the whole file is refreshed, as a local disk would show it, unless it runs or its opener has it mapped as code.

**tclient6 before Linux 6.6 is I** (we first said K, and took in shared hosts: see the second reading). A direct file cannot be mapped there, so a handle that reads too must use the pages, and `fuse_perform_write` copies an append into them at the size that the kernel knows.
NFS does the same: `nfs_file_write` revalidates the size, and `generic_perform_write` then puts the bytes into its pages at that offset, whatever another client appends meanwhile. open(2) says that
`O_APPEND` may corrupt files on NFS for that reason. Here only the reader's view is wrong, and the saved file is right.

## Cost

Seconds on a busy machine (a load of 150 on 32 cores), two runs of each, at 60 ms but for the opens.

| | 0.2.0 | Now |
|---|---|---|
| `utime` after 256 KiB of stores | 4.3, 4.4 | 0.14, 0.13 |
| `rename` after 2 MiB of stores | 0.06, 0.07, without them | 0.14, 0.14 |
| 1,000 opens for reading and writing, with no delay | 0.35, 0.67 | 1.81, 1.19 |
| 5,000 reads of 4 KiB through such a descriptor | 0.48, 0.13 | 0.49, 0.11 |
| A job's ten overwrites of a file that an outsider has mapped | 0.24, 0.24, and undone | 0.61, 0.63 |
| Its ten appends to that file | 1.40, 1.38 | 1.41, 1.33 |

A stopped job that holds that advisory lock keeps a first reader of the file's pages waiting.

On Debian's 6.1 under QEMU, 15 cases of the tests below passed and none failed before the run's time was up. There, after `drop_caches`, a CREATE in the root took the 2 s, and the rename that followed had all its stores.

## What went wrong

- We took a long write for over once its last part was *sent*. Under load a part came late and was sent again, after the file had been closed to jobs, and 8 runs of 24 ended short. It now takes the verdict.
- On a shared host only root's mount is probed, and another user's keeper waited for its own probe for ever. SQLite in WAL mode hung.

Tests: `test_mount_publishing.py`, `test_jobs_and_mappers.py`, `test_shared_host_dirty_pages.py`, `test_mount_reading.py` and `test_jobs_after_the_mount.py` in `tests/system`. Most run a second time with
`programs/old_fuse.c`, which takes the waiting out of `sync_file_range`.

## A second reading

- **A library was changed under its program,** which crashed where 0.2.0 ran on, if the thread or the parent that loaded it had ended. Once an opener has gone, all processes are now searched, once for each handle.
- **A lock broke its taker's own write lease,** on a file that was open one way only, so that `SIGIO` killed it. The search for that lease had been removed with the two cases that tested it. Both are back,
  and so is the test that such a holder still finds a colleague's change.
- **With the daemon out of descriptors, a mapper's `rename` overtook its stores,** since not being able to read its maps passed for having none. It now fails. Another process's still overtakes them (pages1):
  to refuse those too would stop every folder's `rename` for the sake of files that are rarely mapped.
- **tclient6 is not K,** since POSIX does not let a read give bytes that were never there. Before Linux 6.6 it is I: the kernel fills the page before the daemon hears, and a direct file cannot be mapped. On a shared host with a newer kernel it is
  our own choice not to map direct files, so it is back among the known issues.
- **The zeros on older kernels (pages2) are rarer, and not gone.** Such a kernel keeps its pages across a direct write, so the daemon must drop the follower's. We read two holes in that. A look-up could give the append's size before
  the drop. And a page that was read just after the append was found right and kept, though nothing then dropped it for the next. Under QEMU both cases failed on 5.10 before, and one of two with the first hole closed. With both closed,
  one of six failed on 5.10 (72 zeros, with `stat`), and neither of two on 6.1. What is left may be [the kernel's own zeroing](older-kernels.md#runs-on-real-kernels) when a `stat` tells it of growth. On 7.3, twelve runs of 15 s with three lookers showed none.

Nothing was found by 15 s of random mapped and plain writes against a model (on the mount, in jobs, and as on an old kernel), SQLite in WAL mode on one and two machines, git, two linkers, or a daemon that was stopped or killed
with mappings open. Stopping a large job's process group held up no reader, since its supervisor is outside that group and goes on saving.

## The remainders

Closes pages1 and tclient6.

- **pages1.** Kept descriptors now take at most three quarters of the daemon's limit. A file beyond that is opened for each write-back and closed again. That also leaves room for the opens that drop pages, which used to fail with the table full.
- **tclient6 on a shared host.** Direct files could not be mapped there, because the flag is the whole mount's, and a descriptor of another user's node could then store to their pages. Only one that reads and writes can, and only
  a reopening through `/proc/self/fd` leads there. That open is now refused, where it used to succeed and then refuse `mmap`. We found no way to refuse just the mapping: the kernel asks nothing at `mmap`, and a backing file is not allowed on a cached inode.
  The first try failed `test_a_program_is_no_way_into_anothers_pages`, since only root's client knew that the flag was on.

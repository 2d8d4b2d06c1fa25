# Holes cost nothing, and 32-bit tools get numbers that fit

## Sparse files

**The problem.** `st_blocks` was the size, so `du` showed an empty 1 GiB image in full, `tar -S` archived every zero, and a quota refused `truncate -s 1T`. The store never kept the holes.

| Option | Verdict |
|---|---|
| The client walks the file's index at `stat` | A fetch for each large file in `du`, and nothing for quotas. Not built |
| A count that `edit()` works out, so that jobs predict it | It cannot know whether a write fills a hole. A busy image would drift to full size, and overwriting would fail at a full quota. It is kept as the client's upper bound |
| Every block of zeros is a hole, in every file | No job could predict `st_blocks` after any write, and `fallocate` would never meet a quota. Not built |
| The servers count, but only in a file that has been given a hole | Chosen. Other files pay nothing and store nothing more |

`Inode::hole_blocks` is 0 or exact. The content job compares the old tree with the new, and reads only index chunks that differ. A file's first hole costs one walk of its index.

A write within a sparse file is admitted as if it filled nothing, and is charged once the content is known. If that passes a quota, the batch fails at the write that crossed it, so a job gets `EDQUOT` from the right call.
Room that a punch frees counts from the next batch. `st_blocks` is never 0 for a file with a size, since `tar -S` then reads nothing, and would miss the stores to a mapping.

**What went wrong.** The sequencer had already taken the transaction's conflicts when the late one was added. So the first version saved a refused batch without its chunks, and the server stopped on a missing chunk.
We also expected a job's `fstat` after `fsync` to be exact, but its `fsync` does not wait. To wait there would cost each linker that seeks a round trip, and ZFS's count lags too.

Tests that used `truncate` to fill a quota now use `fallocate`. The cache's index takes 8 bytes more for each inode.

## Inode numbers

An `Ino` has its volume at bit 54, and each start of a client uses up 24 bits' worth. The C library of a 32-bit program without large-file support refuses such a number. To narrow them for everybody would break
`.ahead-inodes/NUMBER` and put a table into each job's `stat`. NFS folds the halves together, which gives two files one number. So only 32-bit callers get other numbers, from a table of runs of 256, placed by hash.

The kernel would keep that number, and show it in `/proc`, where the daemon looks for the holders of locks. But it ignores a reply if the inode was invalidated after the request, and still gives it to its caller. So the daemon invalidates first.

## Other calls

We ran about 90 combinations of calls and flags on local disk, the mount and a job. Jobs lacked `FIGETBSZ` and `FIOQSIZE`, and gave `ENOTTY` for `FS_IOC_FIEMAP`, which are mended. Both refuse to collapse or insert a range,
`RENAME_WHITEOUT`, `RWF_NOWAIT`, `RWF_DONTCACHE` and the flags of `chattr`, and tell no time of birth. A job still has no `name_to_handle_at`, and lets a descriptor of access mode 3 read.

A second reading accepted `fallocate` as the quota tests' ballast, and the tests of pages1 and tclient6. `fallocate` over the holes of a sparse file is not charged, so its `EDQUOT` comes only with the writes.

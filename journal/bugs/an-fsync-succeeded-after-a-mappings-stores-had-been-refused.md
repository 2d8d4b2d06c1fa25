# An fsync succeeded after a mapping's stores had been refused

Bug: retry1
Found by: a tester of the fixes to the mount and the servers

**How it showed.** A program maps a file, closes the descriptor, stores 1 MiB over its quota, unmaps, opens the file again and calls `fsync`. That succeeds, and the servers hold only zeros. So does `sync_file_range` with `WAIT_AFTER` on the first descriptor. In 0.3.0 they gave `EIO` and `EDQUOT`.

**Cause.** `write_bytes` (`src/client/fuse/files.cc`) now answers every page's WRITE with success, so the kernel no longer keeps the error for the next caller who syncs. The daemon's own count of losses is told only to handles that were open at the time, and ends with the `OpenInode`.

**Fix.** The mount keeps the error by inode number until an `fsync` or `msync` has reported it, as Linux does. A `close` does not use it up, since it may be a child's, and
neither does a handle that a job opens for its own ends.

**Other ways.** Failing the WRITE again would bring back the [lock that outlasted its holder](a-refused-page-kept-a-dead-process-its-lock.md). Failing it only while nobody has a lock leaves that to
whoever locks next. And the daemon cannot clear the kernel's error in time, since an exit closes the file as soon as its pages are answered.

**Cost.** A few bytes for each such file that nobody syncs, until the daemon ends.

**`sync_file_range`** sends no request, so only the kernel's error reaches it. The kernel keeps that twice: as a count, which each open file compares with its own, and as a flag for the next closer.
The WRITE now fails again where no close can matter: the file has one opener, who has closed nothing and has no lock. The daemon then clears the flag by a `sync_file_range` of its own, before anybody can lock the file.

**What remains.** If the file is locked, is open twice, or has had a descriptor closed, `sync_file_range` still succeeds. It does not wait for a `write` to be saved either. One case of the test keeps its mark.
To fail the WRITE only for a thread that is seen in that call would cover locks. But `/proc/PID/syscall` waits for an `execve`, which may be waiting for that very page.

**Test.** `test_a_sync_succeeds_only_if_the_stores_before_it_were_saved` in `tests/system/mmap/test_refused_mmap_writes_and_later_syncs.py`, and the test after it.

**Wrong guesses.** I expected `msync` and `syncfs` to miss the loss too. They report it.

**What the first fix broke.** It also kept the loss of a killed writer's stores that had made way for a colleague's save, so `sync` of that sound file gave `EIO`.
`test_the_stores_of_a_process_killed_in_a_cut_do_not_land_over_a_colleagues_save` showed that. Such a loss is not kept.

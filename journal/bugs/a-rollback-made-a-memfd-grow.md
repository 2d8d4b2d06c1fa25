# A rollback made a memfd grow

Bug: procs20
Found by: a tester of processes and rollbacks

**How it showed.** A memfd of 100 bytes was mapped, and stored to under a wrong guess. After the rollback it had 4,096 bytes. If it was sealed
against growing, an assertion failed and the supervisor aborted.

**Cause.** The old bytes of shared memory are saved in whole pages, and `RegionStep::cancel()` wrote them all back with `pwrite`.

**Fix.** It writes only as far as the file's end. That alone would have lost something that the old code got right: a program can store to the
rest of the last page, and read it back. So that rest is put back through a mapping. The same code serves /dev/shm and anonymous memory.

**Cost.** An `fstat` for each piece that is undone.

**Test.** `test_a_rollback_leaves_a_memfd_its_size`. The test after it passed before too, and guards the rest of the last page.

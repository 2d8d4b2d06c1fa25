# Before Linux 6.16, a folder was renamed before stores that the kernel kept back

Found by: a reading of the kernel, which had left it as a suspicion

**How it showed.** One process stored to a mapping while another's `ftruncate` of that file waited for the servers. A third renamed the folder. A colleague found the new name, and zeros in the file.
We saw that with the library that makes the daemon take a new kernel for an old one.

**Cause.** During a truncation or an `fsync`, the kernel queues the file's pages and sends none. On those kernels the daemon [waits only for pages that have been sent](../page-keeper.md#the-daemon-keeps-a-descriptor).
A file's own `rename` was safe, since it takes the file's lock.

**Fix.** After it has started the pages, the daemon waits for that lock by a call of its own, and then waits for the pages again. It skips that for a file which the `rename` itself has looked up, since its caller may hold the lock.

**Cost.** A few more requests for each file below the folder that is open for reading and writing, on those kernels alone.

**Test.** `test_a_folders_rename_comes_after_the_stores_that_an_old_kernel_keeps_back` in `tests/system/mmap/test_pages_over_unseen_bytes.py`.

**Wrong guesses.** The suspicion named `fsync`, whose window is the time that its thread takes to wake. A truncation holds the pages for a whole round trip, and so needed no race.

# /proc/PID/maps did not name files of the share

Bug: user3
Found by: a tester of an engineer's daily work

**How it showed.** A program or library of the share read `/memfd:ahead-copy (deleted)`, or as pieces of the cache. Rust's backtraces were empty.

**Cause.** That is what the kernel has mapped, and its text was passed on.

**Fix.** `maps` and `smaps` of the job's processes are translated from their tables of mappings, with the device, inode and offset. Pieces are joined.
What a loader lays over its own memory is in no table, so it has a list of its own. To let the kernel do it, each program and library would have to be mapped through the mount: a round trip for each,
and a wait until it is saved.

**What remains.** Outsiders, `perf` among them, see the kernel's text. So does a job for `map_files` and `numa_maps`, and for a local library or data file that was mapped while the job's writes to it were held.
`smaps` has an entry for each piece.

**Cost.** A process that has mapped files of the share guesses their paths when its `maps` is read, as glibc does for `pthread_getattr_np`. Not timed.

**Test.** `test_a_program_of_the_share_finds_its_own_file_in_its_maps`, and the two after it.

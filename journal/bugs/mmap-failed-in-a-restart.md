# A job's mmap failed when its daemon was restarted

Bug: rerec3
Found by: a tester of recorded histories under faults

**How it showed.** Under random faults, two jobs' steps that mapped a file failed, with `ENOTCONN` and `EIO`. Of 90 jobs that mapped their own files in a loop across one kill or stop of the daemon, 12 got
`ENOTCONN`, `ECONNABORTED` or `EIO` from `mmap`, read-only ones included, and one from `fstat`. With release 0.3.0, none of 90 did.

**Cause.** Read, not confirmed. Shared mappings are made on the mount. `map_real()` in `src/run/runtime/syscalls/memory.cc` gives the error of `pass()` to the program,
as does the `newfstatat` for a mapped file in `status.cc`. By reading, so does `change_bytes()` in `attributes.cc`.

**Fix.** None yet. Make these calls under `outlast_outage()`, as reads and writes of a mapped file are.

**Test.** `test_mmap_outlasts_a_restart`, in
`tests/system/test_shared_files_across_restarts.py`.

**Wrong guesses.** Pausing the daemon before one `mmap`, and then killing it, does not show it. So the test loops, and is marked as a race.

# A job's mmap failed when its daemon was restarted

Bug: rerec3
Found by: a tester of recorded histories under faults

**How it showed.** Under random faults, two jobs' steps that mapped a file failed, with `ENOTCONN` and `EIO`. Of 90 jobs that mapped their own files in a loop across one kill or stop of the daemon, 12 got
`ENOTCONN`, `ECONNABORTED` or `EIO` from `mmap`, read-only ones included, and one from `fstat`. With release 0.3.0, none of 90 did.

**Cause.** Shared mappings are made on the mount. `map_real()` in `src/run/runtime/syscalls/memory.cc` gave the error of `pass()` to the program,
as did the `newfstatat` for a mapped file in `status.cc`. By reading, so did `change_bytes()` in `attributes.cc`.

**Fix.** A shared `mmap` and the `newfstatat` are made under `outlast_outage()`, as reads and writes of a mapped file are.

**Cost.** None unless a call fails. A lasting `EIO` is told after four tries.

**What remains.** By reading, `truncate` and `fallocate` of a mapped file can still fail in a restart, and so can a private `mmap` of over 1 GiB.
A truncation is not tried again, since the first may have been saved, and a second would cut off what a colleague has written since.

**Test.** `test_mmap_outlasts_a_restart`, in
`tests/system/restarts/test_shared_files_across_restarts.py`.

**Wrong guesses.** Pausing the daemon before one `mmap`, and then killing it, does not show it. So the test loops.

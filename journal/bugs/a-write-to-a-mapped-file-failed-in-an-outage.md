# A `write` to a mapped file failed in an outage

Bug: keep6
Found by: a tester of databases, mappings and commands that remove their source

**How it showed.** A job had a file mapped shared, for reading only. Its `write` to that file gave `EIO` in a cut beyond the client's `patience`, and
`ECONNABORTED` if the daemon was killed meanwhile. An append that had failed so was once saved all the same. `SEEK_DATA` gave `EIO` too. Release 0.3.0 passes
the test.

**Cause.** From reading: `ShareOps::store()` (`run/runtime/syscalls/file_ops.cc`) uses `outlast_outage()` only for `pwrite`.

**Fix.** In `run/runtime/syscalls/mount_writes.cc`. A `write` that fails has not moved the offset, so it is made again like a `pwrite`, and so is `SEEK_DATA`. The description goes to the kernel only
if another process has it just then. An append cannot be made twice, so it is one of the job's own changes, after which the mapping is brought up to date.

**Cost.** An append to a mapped file also saves the file's stores.

**What remains.** An append of over 1 MiB, or by a process that holds a lock of the kernel's on local disk, still goes through the mount.

**Test.** `test_a_jobs_write_to_a_mapped_file_waits_out_an_outage`, and the two after it.

**Wrong guesses.** Across restarts, an append beside stores came back wrong. The kernel's padded last page was suspected, but the mount drops that before it tells of growth. It ended with
[the rule that copied every dirty page](a-restart-ends-some-writable-mappers.md).

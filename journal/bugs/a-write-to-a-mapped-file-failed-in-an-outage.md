# A `write` to a mapped file failed in an outage

Bug: keep6
Found by: a tester of databases, mappings and commands that remove their source

**How it showed.** A job had a file mapped shared, for reading only. Its `write` to that file gave `EIO` in a cut beyond the client's `patience`, and
`ECONNABORTED` if the daemon was killed meanwhile. An append that had failed so was once saved all the same. `SEEK_DATA` gave `EIO` too. Release 0.3.0 passes
the test.

**Cause.** From reading: `ShareOps::store()` (`run/runtime/syscalls/file_ops.cc`) uses `outlast_outage()` only for `pwrite`.

**Fix.** None yet. Make a `write` at a known offset a `pwrite`. An append cannot be made twice, so it should be one of the job's own changes.

**Test.** `test_a_jobs_write_to_a_mapped_file_waits_out_an_outage`.

**Wrong guesses.** None.

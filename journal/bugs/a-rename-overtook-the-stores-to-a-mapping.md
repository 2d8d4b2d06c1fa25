# A rename overtook the stores to a mapping

Bug: uclient9. **Not fixed.**
Found by: a tester of the clients

**How it showed.** After `mmap`, a store and `rename("new", "netlist")`, the old version was gone and colleagues read zeros, until the writer unmapped or closed the file. That was on the mount,
and in a job for a mapping that is too large to be leased.

**Cause.** `rename` and `link` waited only for the writes that the daemon had. The kernel still had the dirty pages.

**Fix.** None. `msync` or `munmap` before the rename saves the stores.

On the mount a fix was made and taken back. It had the pages written by the daemon's own open of the file, as before a time is set. That passed the test, but a tester found three worse faults.
The kernel writes such pages one at a time, so 2 MiB took 28 s at 60 ms (vmount5). In an outage the caller could not be killed (vmount1). And once the kernel had forgotten the daemon's
private folder, the open needed the root's lock, and deadlocked with a second rename that held it (vmount6).

A job was made to call `save_real_mappings` first, and that was taken back too: such a rename took 34 s at 60 ms with 2 MiB of stores (vmount8). An `msync` of the job's own mapping has not been tried.

**Cost.** None.

**Test.** `test_whoever_finds_the_new_name_finds_the_stores` in `tests/system/mount/test_mount_publishing.py`, an expected failure.

# A rename overtook the stores to a mapping

Bug: uclient9. **Fixed for a file that the caller itself has mapped.**
Found by: a tester of the clients

**How it showed.** After `mmap`, a store and `rename("new", "netlist")`, the old version was gone and colleagues read zeros, until the writer unmapped or closed the file. That was on the mount,
and in a job for a mapping that is too large to be leased.

**Cause.** `rename` and `link` waited only for the writes that the daemon had. The kernel still had the dirty pages.

**Fix.** If the caller has the file mapped, the mount first has its pages written, as it does before it sets a time. A job syncs its real mappings.

The daemon does that by opening the file in its private folder. A rename in the root holds the lock that a look-up of that folder would need, if the kernel has forgotten it. So there it is
opened with `RESOLVE_CACHED`, and if that fails the stores are left: a deadlock would be worse.

Another process's mapping, and a folder's rename, are left too, and nothing was built for them. The daemon hears of no `mmap`, so it would have to drop the pages of every file that is open for
reading and writing at each such call, which breaks kernel leases and slows every `mkstemp` and `rename`.

**Cost.** Such a call drops the file's pages, and waits for them to be saved. The rename of a file that is open for reading and writing reads the caller's `/proc/PID/maps`.

**Test.** `test_whoever_finds_the_new_name_finds_the_stores` in `tests/system/test_mount_publishing.py`, whose case *folder* is an expected failure.

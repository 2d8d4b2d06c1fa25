# A terminated worker's lost stores were never told

Bug: keep2
Found by: a tester of databases, mappings and commands that remove their source

**How it showed.** In a job, a worker copied a file into a shared mapping. Its parent ended it with `SIGTERM`, as Python's `with Pool()` does, during a cut that
outlasted the client's `patience`. The parent's `fsync` and `close` succeeded, and it removed the original. The copy was zeros and the status 0. On the plain
mount `fsync` gives `EIO`. Release 0.3.0 passes the test.

**Cause.** From reading: the kernel writes the pages back as the worker dies, and the mount gives them up after `patience`. `Regions::leave()`
(`run/state/regions.cc`) notes a killed mapper's loss only if the daemon is away. The parent's descriptor is unknown to the mount, which forgets the loss with
the file's last handle.

**Fix.** The job [reads such losses from the daemon](a-look-hid-a-workers-refused-stores.md), so they outlast the file's last handle. By reading, a
parent that calls no `fsync` can still remove the original while its killed worker's pages are on their way, and these may then be lost.

**Test.** `test_fsync_tells_of_the_stores_that_a_terminated_worker_has_lost_in_an_outage`.

**Wrong guesses.** I expected a quota or a restart of the daemon to do the same. In one try of each, `fsync` failed as it should.

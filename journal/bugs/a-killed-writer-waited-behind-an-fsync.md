# A killed writer waited behind an `fsync`

Bug: mnt15
Found by: a tester of the mount

**How it showed.** In an outage, a `write` to a log outlasted `SIGKILL` while another program was in `fsync` of it.

**Cause.** The kernel holds the file's lock until FSYNC is answered, and a writer takes that lock without looking at signals. The daemon hears nothing of the
writer.

**Fix.** While an FSYNC waits in an outage, the daemon looks once a second for a killed thread in a call that writes to that file. If there is one, the `fsync`
gives `EINTR`. Its writes stay on their way, so trying again is exact. `EIO` would have made a database stop.

**Cost.** A program that does not repeat an interrupted `fsync` fails then. Nothing but an answer frees the lock.

**What remains.** A synchronous write and a job's `fsync` are not let go, since the first would be made twice and the second is promised to wait.

**Test.** `test_a_writer_can_be_killed_in_an_outage_while_another_syncs_the_file`.

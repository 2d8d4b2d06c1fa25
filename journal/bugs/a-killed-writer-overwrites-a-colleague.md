# A writer that was killed in an outage overwrote a colleague's later save

Bug: mountb4
Found by: a tester of the fixes to the mount

**How it showed.** A copy on the mount was killed while the link was cut. A colleague then wrote the file afresh, without a lock,
and synced it. When the link came back, the copy's writes landed on top.

**Cause.** Writes that have returned are still sent, as on NFS, and the kill does not wait for them (P46).

**Fix.** Each batch that overwrites bytes [expires](../../docs/internals/protocol.md#expiry), but only if somebody else has changed the file. A `close`
is let go only once its batches are past their date. The daemon sends expired writes again, but for those that such a `close` has left behind.

**Cost.** The kill takes about two seconds more, if the writes are that new. A dead writer's unsaved writes are dropped if a colleague
has changed any part of the file, and whoever shares its descriptor gets EIO. Clients that overwrite one file together, behind a queue of more than two
seconds, send their queues again a few times. `Batch::expires` gains a file and a version. With servers before version 8 the bug remains.

**Test.** `test_the_writes_of_a_process_killed_in_a_cut_do_not_land_over_a_colleagues` and the three after it, in `tests/system/mount/test_mount_outages.py`.

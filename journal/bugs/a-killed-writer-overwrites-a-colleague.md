# A writer that is killed in an outage can overwrite a colleague's later save

Bug: mountb4. **Not fixed.**

**How it showed.** A copy on the mount was killed while the link was cut. A colleague then wrote the file afresh, without a lock,
and synced it. When the link came back, the copy's writes landed on top.

**Cause.** Writes that have returned are still sent, as on NFS, and the kill does not wait for them (P46).

**Fix.** None. One of three things must give: the kill, the writes that had returned, or the colleague's. The best choice is to
drop the dead writer's if, and only if, somebody else has changed the file since. The client cannot do that, since some are
already in the network. The sequencer could, if every batch of writes [expired](../../docs/protocol.md#expiry) on that
condition and a live writer's were sent again. That needs the file's last writer in its row, and a way to send a pipeline of
writes again. It has not been built. Under a lock the case cannot arise, and [on one client](a-killed-writer-overwrote-a-later-job.md) it is fixed.

**Cost.** None.

**Test.** `test_the_writes_of_a_process_killed_in_a_cut_do_not_land_over_a_colleagues` in `tests/system/test_mount_outages.py`, an
expected failure.

# A mapper that is setting a time cannot be killed in an outage (open)

Bug: vmount9
Found by: a tester of the mount

**How it showed.** The link was cut while a program on the mount called `utime` on a file to whose mapping it had stored. It was still there 25 s after `SIGTERM`. The same program in `sleep` ended in 2 s.

**Cause.** By reading: before a time is set, `take_stores` opens the file as the daemon, and that open waits for the kernel to write the pages. `drain_pages` lets a killed writer go only if its handle
is the file's only one, and the daemon's own makes two.

**Fix.** None, and none has been tried. `is_only_handle` could leave out the daemon's handles. It would then have to be shown that the time is not set after its caller has gone.

**Cost.** None.

**Test.** `test_a_mapper_that_is_setting_a_time_can_be_killed_in_an_outage` in `tests/system/mount/test_mount_killed_callers.py`, an expected failure.

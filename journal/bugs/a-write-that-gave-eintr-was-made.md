# A write that gave EINTR was made all the same

Bug: m4
Found by: the review that listed the bugs

**How it showed.** A logger that handles SIGHUP wrote again after EINTR, and had the record twice.

**Cause.** That of [m2](a-killed-writers-write-landed-later.md).

**Fix.** A write gives EINTR only before it is taken, and is then never made. The later parts of one call give it only
to a caller that is killed. `close` never gives EINTR, which programs take for success: if it is interrupted in an
outage it gives EIO.

**Cost.** None.

**Test.** `test_an_append_that_gives_eintr_has_written_nothing` in `tests/system/mount/test_mount_killed_callers.py`.

# A lock was released before the writes that it guarded

Bug: m3
Found by: the review that listed the bugs

**How it showed.** A holder was killed with writes to another file on their way. They landed on top of the next holder's
synced data.

**Cause.** A release waited only for the writes to the locked file. Those to others are in other streams. It needed no
kill: an unlock with the other file open did it too.

**Fix.** An unlock, a downgrade and a close first wait for every write of the mount, and every batch of a job, that
names the lock as a guard.

**Cost.** An unlock waits for those writes, which is a round trip more if there are any.

**Test.** `test_a_killed_holders_writes_do_not_land_after_the_next_holders` in
`tests/system/mount/test_mount_killed_callers.py`. Also `test_a_lock_is_released_after_the_writes_to_a_file_that_stays_open`.

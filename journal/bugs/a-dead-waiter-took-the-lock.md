# A dead waiter took the lock

Bug: m5
Found by: the review that listed the bugs

**How it showed.** A process that waited for a lock was killed, and nobody got the lock again while its client had the
file open.

**Cause.** Its handler tried once more after the release of its descriptor had come and gone.

**Fix.** Each try begins by checking that its caller is still there, and a close waits for a try that is on its way. An
owner's first lock is given back if its call fails for any reason. Later calls of that owner end early only if it is
killed, and its close then releases all.

**Cost.** None.

**Test.** `test_a_waiter_that_was_killed_does_not_get_the_lock` in `tests/system/mount/test_mount_killed_callers.py`. Also
`test_a_lock_whose_call_was_interrupted_is_not_held`.

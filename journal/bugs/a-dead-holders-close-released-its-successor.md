# A dead holder's close released its successor's lock

Bug: m10
Found by: the review that listed the bugs

**How it showed.** Two clients held one exclusive `fcntl` lock, after a holder had been killed and another process
started at once.

**Cause.** The kernel gave the new process the dead one's owner id. The dead one's FLUSH had been answered early, and
released that owner's locks later.

**Fix.** A close announces its release before it can be interrupted, and requests for locks on that file wait until it
is done.

**Cost.** A try for a lock can wait for a close on the same client.

**Test.** `test_a_killed_holders_close_does_not_release_its_successors_lock` in
`tests/system/mount/test_mount_killed_callers.py`.

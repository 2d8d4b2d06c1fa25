# An fstab line's options were dropped

Bug: a16
Found by: the review that listed the bugs

**How it showed.** A line with `ro` was mounted writable, and `mount -o remount,ro` succeeded and did nothing.

**Cause.** `mount.aheadfs` read only its first two arguments.

**Fix.** It accepts the options that are true anyway, and refuses all others with status 32. Passing `ro` to the kernel would not
have been enough, since jobs, imports and clones write through the daemon.

**Cost.** A line with such an option no longer mounts.

**Test.** `tests/system/operating/test_procedures_of_the_guide.py`: `test_a_share_that_fstab_mounts_read_only_is_not_written` and the one after it.

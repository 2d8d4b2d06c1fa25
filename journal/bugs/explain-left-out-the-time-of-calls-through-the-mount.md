# `--explain` left out the time of calls through the mount

Bug: user9
Found by: a tester who worked as a user

**How it showed.** With SQLite's `mmap_size` set, each page that a job wrote took a round trip. `--explain` accounted for 0.2 s of 30, and advised
keeping the file "on the share", where it was.

**Cause.** A call that is left to the kernel first waits for its process's guesses, and only that wait was counted. On the share the call then goes
through the mount, which waits for the servers itself. The advice was that for local files.

**Fix.** `pass()` counts the time of every call on a file of the share under that call's reason, mapped or not. So do the `stat` and the `fsync`
that the runtime makes for a mapped file. A mapped file has advice of its own.

Still not counted: page faults in a mapping on the mount, which the runtime never sees, and calls that reach the mount without `pass()`, such as those on
an inherited descriptor. `MayWaitOnMount` marks those, but also surrounds calls on local disk and waits that are counted already, so it could not do the counting.

**Cost.** Two readings of the clock for such a call. The job is no faster.

**Test.** `test_explain_says_where_a_slow_jobs_time_went`.

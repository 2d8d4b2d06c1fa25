# A job did not wait for a folder's lock

Bug: daily4. **Fixed in part.**
Found by: a tester of the clients in daily use

**How it showed.** Three machines added to a counter under `flock FOLDER`, two of them as `flock FOLDER ahead run -- COMMAND`. Of 20 updates, 4 to 7 were lost, with no fault and no error.

**Cause.** The kernel grants a folder's `flock` unasked, and `FolderLocks::confirm_for()` makes the holder's next request on the mount wait for the servers' grant. A job's reads and changes go to the daemon's socket instead, so nothing made them wait.

**Fix.** The daemon welcomes a new job only after the same wait, for the process of `ahead run` and its ancestors. The lock is then among the job's guards from the start.
If asking for it fails, so that a call on the mount would get `EIO`, the job is refused with a message.

**Cost.** Nothing unless the user has a folder open that could be locked. Then each start takes a thread and a look into `/proc`.
A job with a limit on its patience that waits that long for the lock ends with the message about a silent daemon, and a login shell goes on without running ahead after 10 s.

**What remains.** A job that is already running does not wait for a lock that its caller takes later, unless the caller makes a call on the share before it lets the job go on.
Holding back batches would not be enough, since a job also reads under leases, without a word to the daemon. That was not tried.

**Other ways.** One request on the mount before each job would need no new code in the daemon. But every start would then depend on the mount's queue, and a frozen daemon would hang a login shell, which now gives up after 10 s.
Looking only at the job's own descriptors would miss `flock -o` and Python's `subprocess`.

**Test.** `tests/system/locks/test_jobs_under_a_folders_lock.py`. Its last test is the expected failure.

**Since then.** The lock is [claimed at the folder's open](../folder-locks.md), so any wait is inside `flock`, and no request or job waits for it.

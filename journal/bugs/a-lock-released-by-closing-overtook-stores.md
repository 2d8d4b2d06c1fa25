# A lock that a job released by closing overtook its stores

Bug: keep3
Found by: a tester of databases, mappings and commands that remove their source

**How it showed.** Jobs on two machines took turns to add one to a mapped counter, in `with open(name) as lock: flock(lock, LOCK_EX)`. Twenty turns counted 10.
With an explicit `LOCK_UN` they count 20. So they do on the plain mount if the lock is on the counter itself. With a separate lock file the mount also counts
10, and its manual asks for `msync`. Release 0.3.0 passes the test.

**Cause.** From reading: only `keep_trying_on_share()` (`run/runtime/syscalls/locks.cc`) calls `save_real_mappings()`. At a `close`, `save_real_stores()` saves
only that descriptor's file, and only if the descriptor may write.

**Fix.** A process saves all its stores before a `close` or `dup2` that closes a file of the share, if that is inherited or the job may hold a lock,
and before any `close_range`. That costs a round trip if it has any.

**Test.** `test_a_lock_that_a_job_releases_by_closing_passes_on_after_its_stores`.

**Wrong guesses.** None.

# A lock on the share did not guard a mapped local counter

Bug: k2

**How it showed.** A job and a plain program each took a `flock` or a `mkdir` lock on the share, and added one to a counter in a shared
mapping of a local file. It ended at 1.

**Cause.** Stores to such a mapping waited for the server, but loads did not. A load makes no call, so it was neither logged nor repeated
when its batch turned out to be late.

**Fix.** While a process is not committed, memory that outsiders can store to is closed to loads too, and the fault waits. A read-only
mapping is not guarded by faults, so its process waits at the end of each call instead. Exempt are memory that only the job has, and
read-only mappings of the job's private files and of installed files, such as libc's gconv cache, which packages replace and never store to.

**Cost.** A round trip for a load that follows a guess, where a store paid it already. A process that keeps a local file mapped shared and
read-only, outside the system's folders, no longer runs ahead: a JVM in `/opt` is one.

**Test.** `test_a_lock_on_the_share_guards_a_mapped_local_counter` and the test after it, in `tests/system/test_outsiders_order.py`.
What is left has an expected failure, `test_a_load_from_a_mapped_installed_file_follows_the_change_before_it`.

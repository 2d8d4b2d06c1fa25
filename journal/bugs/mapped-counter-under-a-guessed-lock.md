# A lock on the share did not guard a mapped local counter

Bug: k2
Found by: the review that listed the bugs

**How it showed.** A job and a plain program each took a `flock` or a `mkdir` lock on the share, and added one to a counter in a shared
mapping of a local file. It ended at 1.

**Cause.** Stores to such a mapping waited for the server, but loads did not. A load makes no call, so it was neither logged nor repeated
when its batch turned out to be late.

**Fix.** While a process is not committed, memory that outsiders can store to is closed to loads too, and the fault waits. A read-only
mapping is not guarded by faults, so its process waits at the end of each call instead. If the file is an installed one, as a JVM's modules are, each
call ends by logging a look at it instead, and waits only after output or a local effect. Exempt are memory that only the job has, read-only mappings of
its private files, and libc's `gconv-modules.cache`, which nearly every program maps and which is only ever replaced as a whole.

**Cost.** A round trip for a load that follows a guess, where a store paid it already. A process that keeps a local file mapped shared and
read-only, outside the system's folders, no longer runs ahead: a JVM in `/opt` is one. One in `/usr` waits a round trip after held output or a held local change.

**Test.** `test_a_lock_on_the_share_guards_a_mapped_local_counter` and the test after it, in `tests/system/local_disk/test_outsiders_order.py`.
Also `test_a_load_from_a_mapped_installed_file_follows_the_change_before_it`.

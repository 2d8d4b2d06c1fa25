# An open file was read stale under a lock

Bug: f21
Found by: the review that listed the bugs

**How it showed.** A program had a counter on the share open, locked it through `flock 9` or took a lock on local disk, and added one.
A colleague's earlier update under the same lock was lost.

**Cause.** A descriptor that has read one version of a file reads it again without a guess. Only a lock on the share made it forget
that, and only in the process that made the call.

**Fix.** The job counts the locks that any of its processes takes, of whatever kind. A process that finds the count changed at the start
of a call forgets all such versions.

**Cost.** One more guess for each open file that is read after a lock elsewhere in the job.

**Test.** `test_an_open_file_*_is_read_afresh_*` in `tests/system/files/test_file_details.py`.

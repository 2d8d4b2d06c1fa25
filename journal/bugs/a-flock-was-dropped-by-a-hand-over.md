# A job's flock was dropped when its descriptor went to a plain program

Bug: vfiles1, vfiles5; vfiles2 (open)
Found by: a tester of the fix for uclient3

**How it showed.** After `exec 9>lock; sudo x & flock 9`, a colleague got the same exclusive lock (vfiles1). A lock that is taken after such a hand-over
outlasts its last close about once in a hundred times (vfiles2). Both are old for a description that had never been locked, and uclient3's fix widened them to one that was unlocked again.

**Cause.** A hand-over decides that the description has no lock, and then takes a round trip, during which a lock could be taken. An unlock also marked the description
as free though a sibling was still waiting to lock it. As for vfiles2, the supervisor closes its copy of a description some time after the last holder has gone.

**Fix.** A lock waits for a hand-over that is under way, and is then the mount's. An `fcntl` lock waits for that of any of its process's descriptors of the file, since it was dropped by those too (vfiles5).
An unlock marks the description only if no other `flock` of it overlapped.
No fix for vfiles2 was tried: a parent's `wait` would have to follow the supervisor's close. uclient3's fix stays, since it ended a silent loss of data.

**Cost.** That wait.

**Test.** The three `test_a_flock_…` in `tests/system/jobs/test_files_of_plain_programs.py`, of which the last is an expected failure, and `test_an_fcntl_lock_is_kept_…`.

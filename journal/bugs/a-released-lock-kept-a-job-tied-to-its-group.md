# A released lock kept a job tied to its group

Bug: core3
Found by: a tester of the core

**How it showed.** A job had once locked a file in a group that went down. Its output to an inherited log, and its plain programs, hung in every
volume.

**Cause.** The job's stream guards what it does through the mount for life, and a guard with no lock was looked up where it had last taken one.

**Fix.** Such a guard is left out. A stream that has lost a lock is refused its release, so one whose releases have all passed has lost nothing. A
lock that the mount takes over no longer counts as the job's.

**Cost.** None.

**Test.** `test_a_job_that_has_released_its_lock_does_not_need_that_locks_group` in `tests/system/volumes/test_work_beside_a_group_down.py`.

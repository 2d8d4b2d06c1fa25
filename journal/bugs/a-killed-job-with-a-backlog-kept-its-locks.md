# A killed job with a large backlog kept its locks

Bug: down6
Found by: a tester of the core

**How it showed.** A job held a `flock` in a healthy volume, read a cached header of a group that had gone down, and wrote 200 MiB. It was killed. A
colleague got the lock only when that group was back. With 1 MiB the lock passes on.

**Cause.** `JobServer::admit` pauses a job's socket once 64 MiB are unanswered. A paused `PlainSocket` has no read under way, so it never
sees the close, and `free_locks_once_quiet` never runs.

**Fix.** A paused `PlainSocket` waits for a hang-up, and then closes unless its next message is admitted. The job loses only a tail of its batches.
Reading the rest instead would let a user pass his budget by connecting again and again.

**Test.** `test_a_killed_jobs_lock_passes_on_however_much_it_has_waiting_for_another_group` in `tests/system/volumes/test_jobs_that_need_a_group_down.py`.

**Wrong guesses.** That writing the 200 MiB to the volume that is down would show it. That passed, probably because the job stops sending after 2 s.

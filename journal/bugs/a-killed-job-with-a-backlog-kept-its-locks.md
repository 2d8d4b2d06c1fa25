# A killed job with a large backlog kept its locks

Bug: down6 (open)
Found by: a tester of the core

**How it showed.** A job held a `flock` in a healthy volume, read a cached header of a group that had gone down, and wrote 200 MiB. It was killed. A
colleague got the lock only when that group was back. With 1 MiB the lock passes on.

**Cause.** By reading: `JobServer::admit` pauses a job's socket once 64 MiB are unanswered. A paused `PlainSocket` has no read under way, so it never
sees the close, and `free_locks_once_quiet` never runs.

**Fix.** None yet. Wait for a hang-up on a paused socket, or go by the exit keeper's word, and drop what is unread: a dead job's later batches have
expired anyway.

**Test.** `test_a_killed_jobs_lock_passes_on_however_much_it_has_waiting_for_another_group` in `tests/system/test_jobs_that_need_a_group_down.py`.

**Wrong guesses.** That writing the 200 MiB to the volume that is down would show it. That passed, probably because the job stops sending after 2 s.

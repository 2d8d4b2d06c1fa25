# Thousands of processes at the cap stall their job with every core busy

Bug: disk11
Found by: a tester of full, slow and failing disks

**How it showed.** 3,300 processes of one job read a header during a cut, with `--max-undo 64MiB`, on three cores. After the link was back, nothing came out for over
20 s, with no batch open, 3,083 processes waiting for the cap and half of them runnable. One run took 39 s, and one had not ended after 60 s.
With the default cap the same storm ends in 1.3 s. A client's `max_undo` gives so small a share to each of 128 jobs.

**Cause.** Read, not confirmed. Each `journal.progress.notify()` wakes every waiter, and so does each `Mutex::release`, after which each spins for 200,000
cycles. The supervisor needs that lock to discard checkpoints, and has no precedence.

**Fix.** None yet. Give the cap a queue of its own, and wake only as many as there is room for. Let the supervisor go first for the job's lock.

**Test.** `test_a_crowd_at_the_cap_waits_without_spinning`, in
`tests/system/jobs/test_crowds_at_the_cap.py`.

**Wrong guesses.** A comparison of processor times, as the job's parent sees them, passed four times of four. The test now compares elapsed times, so it is marked as a race.

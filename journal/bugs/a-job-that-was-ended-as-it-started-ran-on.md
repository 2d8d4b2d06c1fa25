# A job that was ended as it started ran on, and hung

Bug: ccheck2, efinal1
Found by: the promise check (seed 21)

**How it showed.** A daemon was stopped just as a job started. `ahead run` ended with 125, but the job's first process ran its program with no
supervisor, and then waited for ever with the job's output open, against P15.

**Cause.** The first process asked to be killed with its parent, and did not check that the parent was still there, as every later one does.
`ahead run --wait` had the same gap.

**Fix.** Both check. The first process of a new pid namespace cannot see its parent, so under `unshare --pid` without `--fork` the gap remained (efinal1,
which a tester of this fix found). The child of `ahead run --wait` now also polls a pipe that only its parent writes. A process's files are closed before its
children are signalled, so one of the two always tells.

**Cost.** None.

**Test.** `tests/system/jobs/test_jobs_ended_at_their_start.py`.

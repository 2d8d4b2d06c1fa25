# A job that had lost its lock still wrote through the mount

Bug: tclient1
Found by: a tester of clients under faults

**How it showed.** `ahead run flock lock ...` was cut off for longer than `lock_lease`, and a colleague took the lock and saved a file. When the link
was back, the job overwrote it: from a plain program, through an inherited descriptor, or through a large mapping.

**Cause.** The mount guarded its batches only with locks that had been taken on the mount. For the same reason, a job's unlock did not wait for what
it had written there.

**Fix.** From a job's first lock on, its stream guards whatever its supervisor and that one's descendants change on the mount. A batch of the job that
releases or weakens a lock waits for those changes, and so does the end of its stream.

On a shared host, a plain program that turns into another user has another client, and is not fenced. Nor is it by a lock on the mount.

**Cost.** While any job has taken a lock, the daemon reads the ancestry of each process that changes something on the mount. An unlock after a write through the
mount takes a round trip more.

**Test.** `tests/system/locks/test_fenced_jobs.py`.

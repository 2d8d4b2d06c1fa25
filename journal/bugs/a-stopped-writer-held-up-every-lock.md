# A stopped writer held up every lock

Bug: rerun8
Found by: a tester of the fixes to jobs

**How it showed.** One process of a job was stopped within a long write. Another's `flock lock cat other` did not end.

**Cause.** From reading the code: `admit_release` waits for any living long writer, without limit.

**Fix.** A release does not wait for a writer that is stopped. One that is waiting already looks again within 2 s.

**Cost.** While the writer is stopped, a release can again get ahead of the rest of its write. If a plain program of the job is writing that file too,
the long write may then return a short count: see [the reason for the wait](an-unlock-tore-a-siblings-long-write.md).

**What was weighed.** A limit of 15 s of silence, as the server has, would also end the wait for a writer that is only held up by an outage.

**What remains.** From reading: a writer that a debugger or a frozen cgroup holds does not count as stopped. And `await_long_write` still makes changes of bytes
wait for a stopped writer, as it did before.

**Test.** `test_a_stopped_writer_holds_up_no_lock_on_another_file`.

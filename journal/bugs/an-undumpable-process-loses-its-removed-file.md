# A removed file that only an undumpable process of a job had open was collected

Bug: host4
Found by: the author of the fix for k4

**How it showed.** A program called `prctl(PR_SET_DUMPABLE, 0)`, and kept an unlinked file on the share for longer than
`orphan_grace`. It got `ESTALE`. This was what was left of [k4](a-jobs-removed-file-was-collected.md).

**Cause.** The supervisor finds open files by reading each process's memory, which the kernel then forbids to all but root.
So does Yama's `ptrace_scope` 2 or 3, and so may a container's filter.

**Fix.** In such a job each process lists its files in the job's shared memory, after every call that opens or closes one, and after a
rollback. A child starts with its parent's list. The job turns to that at the `prctl`, from its start if Yama or a filter is in the way,
and otherwise when a read is first refused.

**Cost.** In those jobs only, an open or a close takes the job's lock and goes through the process's descriptors.

**Test.** `test_a_removed_file_lasts_while_an_undumpable_process_has_it_open`. The Yama case is not tested, since that is a setting of the
whole machine.

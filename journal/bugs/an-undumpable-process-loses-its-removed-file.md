# A removed file that only an undumpable process of a job has open is collected (open)

Bug: host4

**How it showed.** A program calls `prctl(PR_SET_DUMPABLE, 0)`, and keeps an unlinked file on the share for longer than
`orphan_grace`. It gets `ESTALE`. This is what is left of [k4](a-jobs-removed-file-was-collected.md).

**Cause.** The supervisor finds open files by reading each process's memory, which the kernel then forbids to all but root.
So does Yama's `ptrace_scope` 2 or 3.

**Fix.** None yet. Such a process could list its files in the job's shared memory as it opens and closes them, and again
after each fork and rollback.

**Cost.** None.

**Test.** `test_a_removed_file_lasts_while_an_undumpable_process_has_it_open`, an expected failure.

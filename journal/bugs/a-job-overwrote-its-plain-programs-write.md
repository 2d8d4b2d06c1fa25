# A job overwrote its plain program's write to a locked file

Bug: uclient3; **still open** for a lock that is held by that descriptor, or by `fcntl`
Found by: a tester of the clients

**How it showed.** `{ flock 1; flock -u 1; sudo echo one; echo two; } >log` saved only "two", and so did `flock log COMMAND >log`.

**Cause.** A lock cannot pass from the job to the mount, so a locked description stays the job's and the program gets one of its own. That was done if any description
of the file had ever been locked.

**Fix.** It is done only for a description that may own a lock now, and for a file on which a process has `fcntl` locks, which any close ends.

**Still open.** We tried handing over a locked description too, if it writes without appending. That saved both lines, but the lock ended at once: after
`exec 9>lock; flock 9; setpriv true`, `flock -n lock` succeeded, and two tests of locks failed. It was taken back.

Two other ways were worked through, and neither was built. If the offset went to the kernel and only the lock stayed, the supervisor would keep the description open, and so could
no longer [see its last close](a-jobs-flock-ends-before-its-plain-programs.md). To take the offset back when the program ends, it would have to keep a descriptor and close it, which may wait for
the servers, before the lock is freed and the parent told; and that would not help writers who run side by side. A refusal would break `exec 9>lock; flock 9; sudo ...`. Open such a file with `>>`.

**Cost.** A lock on a description that has been handed over is the mount's, and waits.

**Test.** `test_the_job_does_not_overwrite_what_a_plain_program_wrote_to_a_file_with_a_lock` and the next, in `tests/system/jobs/test_files_of_plain_programs.py`.

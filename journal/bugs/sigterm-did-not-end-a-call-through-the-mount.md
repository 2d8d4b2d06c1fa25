# SIGTERM did not end a cut-off job in a call through the mount

Bug: cfiles1
Found by: a tester of the fixes to a job's files, and then a trial of fourteen more such calls

**How it showed.** With the link cut, one `SIGTERM` did not end a job that was writing under an `fcntl` lock of the kernel's, appending with `RWF_APPEND`, or copying
to or from an inherited file. It waited for the link.

**Cause.** The mount waits for the servers in the runtime's own `close` or `fsync`, where signals are blocked. The supervisor gave up only while it was waiting for the servers itself.

**Fix.** The process says that it is in such a call (`MayWaitOnMount`), and the supervisor then gives up after the grace that a handler gets. Undoing
[the rule for such locks](a-close-overtook-unguarded-writes.md) would have brought back lost data, and left the other calls as they were.

That missed `df`, an append to a log that has an outsider's unsaved line, and, for a file that is mapped through the mount, `msync`, `fsync`, `fstat`, a lock and the
mapping's end. They say so too now, as do the opens for a plain program. And if `execve` ended a thread in such a call, the process went on saying so, and a later
handler was cut short after 8 s of an outage although it used nothing of the share. The count now starts anew with each program.

**Cost.** None.

**Test.** `test_one_sigterm_ends_a_job_that_is_cut_off_in_a_call_through_the_mount` and the two after it, in `tests/system/terminals/test_interrupts.py`.

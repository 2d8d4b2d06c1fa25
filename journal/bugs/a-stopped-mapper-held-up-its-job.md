# A stopped mapper held up its whole job after a restart

Bug: rejob3
Found by: a tester of the fixes to jobs

**How it showed.** One process of a job had a writable shared mapping, with no stores, and was stopped. After a restart of the daemon the script that
would have continued it hung at its next use of the share. Its only message was "the client daemon has stopped", though the new one was running.
Release 0.3.0 passes the test.

**Cause.** From reading: `have_mappers_moved()` waits for every process that may have stores, and a stopped one cannot move. In `ahead shell` the same
code sends it `SIGKILL` instead, with no message, which would hit an editor after Ctrl-Z. That is only from reading.

**Fix.** The supervisor continues it until it has moved, and stops it again. Its parent hears of neither, as with a stopped writer that others wait for. A shell no longer kills it.

**Cost.** Its handler of `SIGCONT` may run once more.

**Test.** `test_a_stopped_mapper_does_not_hold_up_its_job_after_a_restart`.

**Wrong guesses.** None.

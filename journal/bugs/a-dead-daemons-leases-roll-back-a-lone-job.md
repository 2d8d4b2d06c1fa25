# A dead daemon's leases roll back a job that is alone

Bug: final1
Found by: the last check of the record against the promises

**How it showed.** The check of histories (harsh, seed 94104) found a bystander rolled back after a kill of its daemon, because its own files were
"changed by" its own user. Alone, a process that edits a file in a leased folder and looks at its time goes back if the daemon is killed before
that is saved. With no leases it does not, nor if the daemon is only paused. Its answers are right.

**Cause.** It fits the second row of [rejoin1's table](a-new-daemon-or-sequencer-rolls-back-a-lone-job.md), which had no test: the sequencer must assume
that any program of the dead client read under its leases until they ran out, and so restamps the edit.

**Fix.** The job reports what others have read under those leases, from the dead daemon's own tables: [succession](../succession.md).

**Test.** `tests/system/restarts/test_leases_of_a_dead_daemon.py`. Its second test shows that another job's read under those leases still makes the edit late.

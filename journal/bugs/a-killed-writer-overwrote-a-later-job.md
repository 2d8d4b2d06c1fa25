# A writer that was killed in an outage overwrote a later job's file

Bug: mountb3
Found by: a tester of the first fixes

**How it showed.** A copy on the mount was killed while the link was cut. A job on the same client then wrote the file afresh and
synced it. The copy's 8 MiB landed on top.

**Cause.** In an outage a killed process does not wait for its writes. Later calls on the mount come behind them, but a job has a
stream of its own.

**Fix.** When a `close` is let go, the daemon keeps back each job's batch that uses that file, and the job's later ones, until the
writes have been judged. The rest of a long write is not kept back, since those writes may be waiting for it.

**Cost.** Such a job waits for those writes.

**Test.** `test_the_writes_of_a_process_killed_in_a_cut_do_not_land_over_a_later_jobs` in `tests/system/mount/test_mount_outages.py`.
